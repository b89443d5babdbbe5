# What do the new link, commits and tables leave open?

[Entry 1952](1952-what-is-open-after-leaving-and-the-pipeline.md) supersedes this one.

[The open bugs](../tests/known_bugs/README.md) have a row and a case each, and [entry 1791](1791-what-healing-links-and-plain-rules-leave.md) has older points. Each entry that is named here ends with what to try next.

## Wrong answers and lost commits

| What | Why it stays |
|---|---|
| A newcomer differs in a library or a module that it loads only after `Job::join` (1303) | [Only what is loaded by then is compared.](1900-files-of-one-name-are-alike.md) |
| A slice, a handler or an operation writes to the program's own memory, and a finished slice is not made again after a loss | Relay can't see it, nor slices that depend on the job's size. At 08f545a7 every slice was made again, so a sum that `make` kept for itself was right. The changelog has the step. |
| Any name can take an old unnamed commit through `subfolder`; a hidden launcher runs a whole job for each copy; bug 211's other causes | [No plain rule was found.](1902-what-stays-open-in-membership.md) |

## Floors that were missed

| | Now | Floor | Entry |
|---|---|---|---|
| Counts, with a core for each process | 1.0 times as fast | 1.3 | [1851](1851-one-path-for-updates.md) |
| A struct | 1.24 | 1.4 | 1851 |
| Appends with their commits | 2.0 | 2.5 | [1850](1850-lists-in-runs.md) |
| Runs of k-mers at the owner, over a table by hand | 1.5 times as long | 1.4 | [1832](1832-work-at-the-owner.md) |
| An item without a table, at 16 x 1 | 24 ns, from 27 | 16 | [1820](1820-what-an-item-costs-before-any-table.md) |
| The link's share in the rig, at 64 x 4 and 128 x 8 | 85 to 88%; 83% | 88% | [1800](1800-turns-and-shares.md) |
| 64 real machines without a cap | 1.0 to 1.1 times as fast | 1.25 | 1800 |
| A resumable phase over a plain one, on capped links | 1.09 to 1.14 | The aim is 1.08 | [1872](1872-snapshots-between-commits.md) |
| A map's commit after a change of 1%, over a full one, in time; the bytes are 0.02 | 0.24 to 0.38 | 0.2 | [1880](1880-a-commit-is-a-chain.md) |
| A job of many small phases with maps | 1.4 to 1.6 times as fast | 2.2 | 1880 |
| An empty epoch on 256 machines, before the last two changes | 105 ms | 50 on 500 | [1821](1821-why-an-empty-epoch-is-slow-on-many-machines.md) |
| Many connections that fall silent at once | 3 s, and twice 5.3 s | 4 | [1901](1901-a-call-proves-its-route.md) |
| A resumable count through a kill, on 256 machines | 1.5 to 2 times a calm one | 1.35 | [1941](1941-where-the-time-goes.md) |

The tables were timed before the item's path was shortened, and not since.

## What got slower or weaker

- Counts between real addresses take 15 to 18% longer where the cores are the limit ([1830](1830-counts-in-runs.md)).
- Very short lists that are read as vectors take 1.2 to 1.6 times as long, and many tiny phases of appends that each end in a read 2.6 times (1850).
- With `--rejoin` on node rank 0, a first start waits 3.3 s, and 17 s at 256 hosts. The tests' harnesses no longer give it there.
- Lone processes cross the network once, and so have up to 255 neighbours. That undoes the mend of bug 1424 on purpose.
- Integer additions to a hash map no longer keep their order in a resumable phase, unless the map has `buffer_bytes`.
- Over loopback, 32 processes on 32 nodes and 1,024 on 64 take 9% longer (1800).
- Only a commit resets the count of regroups. A snapshot does not, and neither do slices that were made and not kept.

## Not begun

One connection for each pair of processes, one way to leave, a repair that gets cheaper as the job grows, the pipeline and its libraries, and unattended running.

## Tests

- The client of `relay-chaos` does not check what half a phase holds.
- A reset of a launcher's connection during the start once failed the job after 60 s, and blamed node rank 0. It has no case, and was not tried on an older build.
- The simulator's stand-in for a bridged link [got the time to resume](1901-a-call-proves-its-route.md) after two fixed seeds failed. A model that had not written that change compared it with `StallDetector`.
- Snapshots, chains and runs met no disk faults or lack of memory outside the simulator, and no UCX.
- Most seeds in `tests/known_bugs` no longer show their bugs, since each change to a gateway moves the simulator's draws. Stories outlast that.
- Sweeps that hunted for such seeds met 8 breaches in rare overlaps of faults, which were not traced.
