# Statistics: an independent check

Of commit 194e3804, by a model that had not seen the source and worked from the documents. It read the source only to mend what it had found.
The rule is in [the journal](../92-each-process-writes-its-own-statistics.md).

## Tried

| | |
|---|---|
| Three launchers, once with one folder and once with a folder each | A healthy job, a kill and a regroup, `--restart`, a spare used and unused, a launcher killed, one that rejoins, one that comes too late, SIGKILL and SIGTERM to all. Where survivors printed their own counts, the report's sum was equal, and `missing` was the killed. |
| Slurm on three hosts made of namespaces | 10 jobs: reruns, a folder for each host, a rank that never joins, a kill, streams, an unwritable folder. |
| Open MPI and MPICH on one host | Reruns, streams, three jobs in turn, teams, independent tasks. |
| One path | Reruns that fail before or in the join, 6 jobs at once, stale and overlaid copies, a cut file, a deleted file, links, a FIFO, `chdir`, `fork`. |
| Files of bba8e21 | Files and streams are read. In 20 starts of 8 processes, such a file at the path moved into the folder whole. |

No folder gave a wrong count, mixed two runs or hid a missing process. The first row was repeated after the mends, with named jobs.

## Found and mended

**Launchers tore the lines of a stream.** With `RELAY_STATS=/dev/stdout`, a healthy job lost the figures of 2 of 6 ranks under `srun`, and of all 6
under `srun --label`. Slurm breaks lines at 1,024 bytes and Open MPI passes on 4 kB at a time, so the processes' lock on the stream did not help.
The report named them as missing. But the head of one line and the tail of another can be valid JSON, and nothing checked for that.
A stream now gets pieces of under 1,000 bytes with the whole line's checksum, and the lock is gone. Both `srun` jobs then came whole.

| 10 jobs of 8 processes under Open MPI, five at once on four cores | Processes missing, of 80 |
|---|---|
| Whole lines | 36 |
| Pieces | 37 |
| Pieces, 2 ms apart | 0 |

The pause is no guarantee, and the manual says so. It costs a process about 5 ms for each kB that it writes to a stream.

**The report did not say which run it showed.** A program with teams makes three runs, and one was shown without a word. After a rerun under `srun`
or `mpirun` that ended before `Job::join`, so was the earlier run. Nothing of Relay's runs in that case, so nothing can mark the folder.
The report now names its run, with the program, size and time, and lists the others so. Its refusals had listed bare names.

**`relay report` no longer read a pipe,** except in format 1, and called the input no statistics. It does again.

## The tests

Most of the deleted tests were of the writer, its editions and its verdict, which are gone. No limit or workload was loosened.
Two checks had been lost and are back: a crash after the last epoch is among the failures and is not blamed on those that had left,
and an aborted job's launcher fails. The four tests of the mends fail on 194e3804.

## Left as it is

- A launcher that rejoins counts as one more node, as in bba8e21.
- A launcher that is started again and never gets in makes the report ask for `--run`.
- A log in which other text comes before statistics of format 1 is refused, as in bba8e21.

## Not tried

NFS, hosts with different clocks, a full disk, a network cut, MPI across hosts, Python, and real jobs of over 64 processes.
