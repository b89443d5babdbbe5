# A third attack

Of commit 66660243, for about a quarter of an hour on six cores of a very busy machine, by a model that had written none of it. It wrote the first programs from the manual alone,
and the later ones after reading the source of the updates and of `relay-kmer`'s defaults. Nobody else has checked its mends.

| What | Tried | A way round |
|---|---|---|
| Which processes make a job | 24 launchers that came back after a kill: plainly, with `--rejoin` or with `--join`, behind two wrappers, with the same sample or the next. 18 loops under both MPIs, in 12 of which a rank skipped a job | None, but bug 702 |
| The exit code | 52 jobs with a `State`: one rank or all end in 8 ways, or the survivors of a loss leave or abort at 3 moments, with and without a directory | None |
| Threads | 55 jobs with handles that are shared, mixed with plain calls, used in handlers, in commits through a kill, and in a resumable phase; then 30 for the find | **Yes, mended** |
| `relay-kmer` | 56 runs: assemblies in 8 forms and through kills, inputs given twice by pipes, lists and packings, RNA, and names of outputs | **Yes, one mended and one left** |
| Containers that come and go | 208 jobs of 60 rounds, with 7 kinds, on 1 to 3 hops. They are destroyed in differing orders and at differing moments, also through a kill. The last 96 had gathers, collectives and rounds without a phase, and ran with the mends | None |
| Counters fed from a conveyor's loop | 48 phases: 8 integer types, in an array and a map, with 7 to 300,000 keys. The slow owner had over 8 MiB waiting in each | None |
| Byte items | 107 million, of every size up to every maximum from 0 to 300, echoed by a handler, also through handles and with little room for assembly | None |
| Gathers of lists | 144 phases: lists of 0 to 299 and up to 500,000 elements of 1, 8 and 1,003 bytes, taken in all three ways | None |

Each program worked out from its seed what every process had sent, and compared the contents after each phase. With threads it compared the totals.

## Found

- [Bug 700](../bugs/700-flush-of-another-threads-handle.md), mended: flushing another thread's handle gave `done` with updates missing, or a corrupt heap.
- A thread that used a handle which the main thread had made for it was told to "give each a handle of its own". The message now says that each must make its own.
- [Bug 701](../bugs/701-u-in-sam.md), mended: RNA as SAM lost nearly all k-mers.
- [Bug 702](../bugs/702-rejoined-launcher-ends-late.md), open: a launcher that came back outlives a short job by the timeout.
- Left: an assembly of 50 contigs of 20,000 bases, three quarters of each a repeat, passes for reads. `unitigs` wrote 7 kB for about 255,000 distinct k-mers, and exited with 0.
  Neither the lengths nor the share of single k-mers tell it from long reads. Only a `--min-count` without a default would end this class. The manual's limits now say so.

## Seen, and not counted as a way round

- If all survivors leave in good order straight after a regroup, before they restore, the exit code can be 0: with `leave_at_exit()`, or with `leave()` and a directory. To the launcher they have finished.
- Containers that were made in differing orders, or destroyed in differing phases, failed the job and never hung. Four such jobs ended with "let go of a conveyor", which `run_with_recovery` retries 20 times.
- One job with a kill failed as `misuse`, rightly: the checking program let only the victim run a phase. With that mended, its seed passed nine times.

## Not tried

Slurm, real hosts, UCX, Python, OpenMP itself, and the mends under a sanitizer.
