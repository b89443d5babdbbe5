# The ten rules, checked again

Of commit 98c243c5, on three cores of a very busy machine, by a model that had written none of it. It aimed at the neighbours of what
the earlier checks had mended, so it read their records and parts of the source first. Nobody else has checked its mends.

## The rules

| Rule | Tried | A way round |
|---|---|---|
| Which processes make a job | 39 starts under `relay run`, both MPIs and bare variables, with commands and names that barely differ, and `--min-nodes`; 4 launchers that rejoin | **Yes, mended** |
| The exit code | 43 jobs with a `State`, which end badly in 10 ways, with and without `leave()` and a directory | **Yes, mended** |
| Statistics | The reports of the 30 jobs under "lists": who is missing, and who is unfinished | None |
| Stored types and twins | 14 edits of unnamed, nested, packed and template types; 4 twins in Python | None |
| Python | 12 forms of items, and a view of a container made inside the stream | None |
| Lists | 30 jobs in which one rank crashes, exits or aborts within 0.5 s of another's `leave()` | None |
| Commits | Those 30, which checked their contents, and the campaigns below | None |
| Stored data opens | The 14 directories, again after each refusal. Older formats only by the existing test | None |
| Threads | 120 races: on counts that wait, before a commit, in a resumable phase, and from a handler into another job | None |
| `relay-kmer` | 28 runs: gzip in members, BGZF and padding, checkpoints, assemblies, names and branches | **Yes, left** |

**The regroup inside `leave()` made up for any failure.** The launcher forgives a rank once another has entered a later generation, and a process
with commits in memory regroups as it leaves. So a job gave 0 after a rank had crashed, aborted or returned 1 after the last epoch, after all had given up on a loss,
and after all had left within a phase. The roster now says when only leavers came to a regroup. Such a generation forgives nobody, and a leaver is judged by the one before.

**With a directory, `leave()` after a failure gave 1** on a host whose ranks all left, though the job went on. The cause is the same: only a regroup tells
a launcher that the job goes on, and that leaver made none. It now does. To forgive every `leave()` instead would give 0 when all give up. The price is that
such a leaver waits for the others, who regroup once more. A program without a `State` still gets 1 there, as the manual says.

**A launcher that rejoined could bring the next sample.** It was held only to the launchers' command, which may be a wrapper's. Two samples mixed in an epoch that was `done`,
and the last launcher of each host exited with 0. The job's layout now carries the command of its processes, also to a restarted node rank 0.

Left:

- Five short or empty records take a repetitive assembly under the mean length of 30,000 bases. `unitigs` then wrote 4 kB for 43,000 distinct k-mers, and exited with 0.
  The share of bases in long records would be a better sign than the mean, but a record may span several processes' shares.
- A copy of a file with other line ends is counted too.
- An `abort()` that comes after the generation has failed for another reason does not end the job. The rank is named, and the rest go on.
- A process with only `PMI_ID`, or with `RANK` and `WORLD_SIZE`, is a job of one.

## The promises

The [outside clients](promises.md) ran again, on fresh seeds. All 29 planted errors and clean runs were judged as they should be.

| | 98c243c5, 12 minutes | With the mends, 5 minutes |
|---|---|---|
| Jobs with drawn faults, their faults and items | 125, 1,228 and 220 million | 45, 682 and 98 million |
| Jobs with leavers and losses, and their commits | 213 and 22,801 | 71 and 7,248 |
| Runs of `relay-kmer` | 50 | 22 |
| Wrong items, outcomes, commits or exit codes; hangs | 0 | 0 |
| Other findings | 1 | 4 |

- The first was a `broken_link` 1.6 s after a host had lost a fifth of its packets for 20 s, at a timeout of 4 s. That matches [bug 352](../bugs/352-heavy-loss-names-a-host.md).
- In the second run, four jobs stood still for 15 to 21 s and then went on; three were in a commit or a restore. All fell within 75 s, while other work
  kept the machine's load in the hundreds. Three of the seeds were replayed and did not stall. Starvation is the likely cause, but that was not shown.

## The changed tests

| Test | As strict? |
|---|---|
| `TheNextJob` | Yes. The case that got a new name has a twin that keeps the old one, and demands the refusal. |
| `test_one_host` | Yes. The variable that it looked for is gone, and two tests demand the wait and its end. |
| `state.events.NoRoom` | Yes, its body is the same. No sanitizer runs it now. |
| `plan_routes_test` | No. Some small shapes now get lanes, so their plans without lanes went unchecked. `HoldWithLanesSwitchedOff` checks them. |
| The Spin model | Yes: the root may still take the long way, and every plant is kept. But no search had an early vote and two faults. One does now: 2,137,534 states, no error. |
| `light_program` | No. Half of its epochs took the short way with no more seeds, and the pinned seed 27170 lost its second failure and its refusal. `--no-early-votes` has full waves in every epoch. The old 30,000 and 44,709 runs passed with it, and CI has half of each, and that seed. |
| The fixture of `control_plane_test` | No. It dropped every `UnansweredCall`, and no test demanded or forbade one. It now checks whom they name, that a pause causes none, and that they stop. |
| The soak's date of a list | Right, but too wide. Every rank notes a round that provokes a failure, while only the one that drops its epoch ends it without a list. That rank now notes so, and it alone is excused. A list that names a living rank is still found. |

## Not tried

Slurm, real hosts, NFS, UCX, Clang for stored types, and the mends under ThreadSanitizer.
