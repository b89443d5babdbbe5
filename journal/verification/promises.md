# The promises, checked from outside

By a model that had written none of the code, from the documents and the installed files alone. It checked c32e6de5 and 134be669,
on four cores of a machine with a load average of about 90. **It found no wrong answer, lost commit, hang or wrong exit code.**

## Under faults

Every host was a network namespace with its own `relay run`. Clients recorded what they pushed, pulled, committed and were told, and a judge
held that against [the list](list-of-promises.md). Clients and judges are not in the tree. Before each campaign they got all of 29 cases right: 27 planted errors and two clean runs. All seeds were fresh.

**Mixed traffic** on 2 to 8 hosts: hot targets, forwarding, every container and commits, under overlapping kills, pauses, cuts, resets and restarts, at timeouts of 4 s and 30 s.
The judge now wants a commit back after the loss of any two hosts.

| | c32e6de5 | 134be669 |
|---|---|---|
| Jobs, and faults | 70, 877 | 109, 1,141 |
| Epochs done, and failed | 17,189, 359 | 26,382, 531 |
| Items, in millions | 162 | 250 |
| Commits, and restores | 672, 186 | 1,020, 291 |

**Commits, names and exit codes**, by a new client with the default options on 3 to 8 hosts, behind a pipe in two jobs of five. It checks every value and the number of keys at each commit and restore.
At 134be669 a third of the jobs had `--restart`.

| | c32e6de5 | 134be669 |
|---|---|---|
| Jobs, commits and restores | 181, 17,139, 522 | 179, 19,020, 644 |
| Two hosts crashed, killed or cut off: the state was back | 54 | 109 |
| Up to all hosts but one called `leave()`: the state was back | 232 | 241 |
| ... of those, beside crashes, a pause or a short cut | 138 | 130 |
| Three or more hosts crashed; of those, told that it is gone. In the others it was whole | 25; 19 | 16; 15 |
| Processes that came back with `--rejoin` | 130 | 304 |
| Launchers kept out: no `--rejoin`, also with an empty disk, another name, or another command | 20 | 55 |

Each job was then started again under its spent name, with or without `--rejoin`, and never formed.

**`relay-kmer count`** with up to three ranks killed, against a count in Python: 181 runs, and none had a wrong answer, or exit code 0 without one.
Two had the right answer and the code 137, as L1 wants for a rank that is killed after the last epoch. The summary first took that for a finding, and now counts it.
Eighteen had no answer and the code 137. In 16, of a series that aimed at the start, the job had not formed. The messages of the other two were not kept,
and 100 runs with their seed did not show it again. The script now prints them.
A later series killed one to three of four ranks, only once all had joined, and in half of its runs at once. All 300 runs had the right answer, and four of them the code 137.

## Programs and data of bba8e21

All ran at c32e6de5, as a user without root and with an empty home folder.

- The old tutorial's programs and the old examples in C++, C and MPI build and run unchanged. Two things need their upgrade step, and the error gives it:
  the tutorial's `--name` across hosts, and the `with` in `histogram.py`. `relay.sbatch` is unchanged, and was not run.
- Directories of formats 1 and 2 restore phase 2 and verify. So do the commits that this release then adds.
- Three OpenMP threads that call `add` at once got `failed` with the right advice in 20 of 20 runs.
- The `sh` blocks of today's README and tutorial all succeed.

## Tests that changed

| Test | As strict? |
|---|---|
| The soak's `both_sides_go_on` | Yes. The checker and the finding that it must give are unchanged. |
| Scripts that set `RELAY_COMMANDS_DIFFER` | Yes. Their assertions and faults are the same. But the audit and the soak don't exercise the comparison of commands. |
| Slurm: `relay run` inside a step | Stricter. It keeps the old assertion under `--nodes 1`, and adds the refusal. |
| A killed job's invitation | **Not quite.** Slurm's test no longer meets the stale file. MPICH's does, but first waits for the old agents to end. What that leaves out is [bug 530](../bugs/530-agent-of-a-killed-start.md), which has a case. |
| The simulator's `Troubles`, and `early-farewell` | Yes. A farewell now counts as the agent's end, which it was before. The plant is noticed. |
| `relay-kmer`: statistics written once; an empty result in gzip | Yes. One run and one record for each rank; `-k 31` is the old default. |
| C: the bound on regroups | Yes. It still wants an exact generation: one regroup before the progress, and two after it. |
| pip: ignored signals | Yes. The same output, and the message shows that the rank exited with 0. |
| Python: loops in a step | It tests another case now. The old two were run again, and still let no rank join, now for "another command". `test_a_rank_that_is_a_sample_ahead_is_refused` covers that. |

All but pip's and the scripts in `tests/cluster`, `tests/launcher` and `tests/kmer/errors_test.py` were also run, and passed. The audit was not.

## Not checked

Faults under other launchers, in C or Python, over UCX, with a pause limit or a slow network, or on real machines. `leave()` with a directory or spares. Jobs of over 16 processes.
