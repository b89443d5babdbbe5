# Bug 186: a second crash could be in no list

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** A process was killed 1.1 s after another. No survivor was told its rank: it was just missing from the next generation, which ran to `done`.
A program that hands out the work of `failure().lost` lost that rank's. So it was with a host that was cut off, or a process that passed the pause limit, in that time.

**Cause.** A generation has one list, which is agreed about 0.3 s after the first loss and may be with some survivors at once. It can't grow, or they would hold
different ones. The regroup then seated whoever was still there.

**Fixed.** The succession also says who is dropped that is in no list. Those keep their seats in the next generation as programs see it, an *interim*.
Every process halts it as it enters, and adds them to its list. To the agents they are no members: nobody waits for them, and they count for no quorum. An applicant that waits for one of their seats gives its node a vote,
so the nodes are those that the generation would have had without the seats.
Their replacements are admitted at the following regroup, which `run_with_recovery` does not count. The reference always allowed that a new job has a dead process and fails at once.

A process that leaves on purpose instead of regrouping is in no list, and costs no interim: "every survivor must call it or leave" is how a job shrinks. One that leaves because of an exception says so
in its `Leave`, and is named like one that crashed, in any kind of regroup. That is an uncaught exception in Python, and in C++ the last `Job` or conveyor being destroyed by unwinding. An exit code comes too late: bug 216.

**Tries that failed.** To name every process that leaves after a loss broke a program that sheds ranks then, and regroups once. It was undone.

At first the interim was only in the processes, and the agents went straight on. That named the lost too, but the second `regroup()` waited for nobody and ignored its options,
so a fast process could be at work while a slow one still had its old rank.

**Tests.** `LateLosses` in `launcher.test_recovery`, `test_a_crash_after_the_first_list_is_named_too_and_uses_up_no_regroup` in `python.test_failures`, and `check_lists` in every run of the simulator, whose processes do not themselves fail an interim.

The checkers of `relay-chaos` and of the soak know an interim's seats: veterans that were lost before it was formed, never joined it, and are in every list of it. Those give no vote to the regroup into it,
and their nodes don't count in it unless a replacement had been started (`fault.PlantedInFailure`, and `Interims` in `independent.soak.Stories`). Any other generation is judged as before.

Some tests had taken it that several kills make one regroup, and could now fail by chance. The drill of `tests/state` picked its fault by the generation's number, so an interim used one up.
It now passes over interims, which it knows by the victims' notes. Two tests of the launcher hold the surviving launchers back while they kill (`in_one_list`).
The audit's `crashes` and `replacements` allow a generation in between if the deaths were not at once.

**Cost.** After such a loss, one more failure and regroup, about 0.3 s, and a wait for replacements may come twice. A program that regroups by hand a fixed number of times uses one more. Reports, successions and rosters have new fields. So has `Leave`.

**Attempt to break it.** In some 180 jobs with two or three losses, all answers were right, and where it was counted every killed process was in exactly one list. But a restarted host had no vote in an interim, so a further loss there
ended a job that used to go on, and a process that died of an uncaught exception before the regroup was in no list. Both are mended (`test_a_node_whose_replacement_is_kept_waiting_still_votes`, `test_so_is_an_uncaught_exception_after_the_first_list_but_not_an_exit`, `test_one_that_an_exception_unwinds_is_in_the_next_list`).
The two checkers had come to excuse any veteran that never joined, and missed a minority that entered an interim and ended there. That is mended too. A second reading added that a generation which fails as
`regrouping` or `broken_link` is no interim, and the simulator now checks the applicants whose nodes vote in one (`check_awaited`).

**A second attempt to break it.** In ten jobs with a waiting replacement or spare and then a further fault, two sides never went on. But a majority of nothing but waiting replacements ends the job: [bug 218](218-only-replacements-are-left.md).

**False complaints of the checkers.** In an interim, those of the soak and of `relay-chaos` took any replacement that had started for one that was awaited, and so could call a right refusal wrong.
They could also call a majority a minority, if one host with only seats voted and another did not count. Both were seen only in made-up records.
A record does not say when a replacement applied. One that is alive and had run for a second when the interim was entered must now give its host a vote. For a younger one,
the checkers complain if the outcome is wrong whether it was awaited or not. The tests are the `Interims` of `independent.soak.Stories`, and those on replacements and interims in `fault.PlantedInFailure`.

A second reader found the changed checkers too lax twice: a host whose replacement was surely waiting could drop out of the count, and a replacement that was long dead gave a vote. Both are mended.
They no longer notice a missing vote from a replacement that is under a second old, since a record can't show that it was in time.

A third reader found that a replacement which had ended by itself still gave a vote. That is mended in both.
