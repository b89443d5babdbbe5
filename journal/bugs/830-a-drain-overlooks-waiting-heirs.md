# Bug 830: a drain overlooks spares, replacements and waiting hosts, and the commits go with the leavers

**Found by** independent checks of the operator's tools and of clients' records.

**How it showed.** Two hosts of three were drained, and the third's only process crashed under `--restart`. The replacement was
not admitted, and the leavers quit with every commit. SIGTERM to the only host with members did the same beside a waiting spare or `--join` host.

**Cause.** Only members counted as heirs. A regroup of leavers alone was taken for the job's end, so it admitted nobody. And a process on notice left whatever came of its hand-over.

**Fix.** Applicants are heirs, and get the leavers' seats if no member stays. A process on notice leaves only after a hand-over that is done, and
otherwise goes on in that generation. See [the decision](../830-a-leaver-stays-until-it-has-handed-over.md).

**Cost.** A program without commits now needs two regroups for a drain, like any other. The generation of a hand-over may be larger than the launch.

**Tests.** `Heirs` in `tests/launcher/test_notice.py`, `test_a_waiting_host_takes_over_from_all_the_others` in `test_joining.py`, and `AgentWithNotice` among the unit tests.
