# The promises, with leaving at a commit, kept connections, later containers and keys

A model that had written none of the code checked builds from commit 494bcb61 to 2a86f00c, on four cores of a busy machine.
It used only the public interface. It found no wrong item, `done`, collective or restored value, and one way to lose a commit.

## What was run

In the outside check each host is a network namespace. Clients record what they push, pull, commit and are told, and a judge holds that against the promises.
The judge no longer excuses a reset, or a dead path that a third host could bridge. It notices all 39 planted errors.

With a model, the clients keep counts, packed lists, structs, `update_here`, an array, erasures and a set, and from 4851891a strings too. Their phases are large, small or resumable, or edit through `local()`.
Every commit and restore is compared with a serial program. Half a phase must be just its finished slices.

| Build | Check | Jobs |
|---|---|---|
| 494bcb61 | Drawn faults, at timeouts of 4 and 30 s | 220, with 3,922 faults |
| | With a model, also with full disks and refused memory; in Python | 116, with 160 restores of half a phase and 23 replays; 25 |
| | With a model, on 64 hosts with runs and slow ranks; with 5 million keys | 1; 1 |
| ccbe612d | Drawn faults | 70 |
| | Each host repeats one command with `--resume=any`, while most or all die, pause or are cut off | 30, which started 73 jobs |
| 4851891a | With a model, and `Results` on the directory that the job left | 45 |
| 2502eed7 | Drawn faults with a key; aimed at drains and detours; with the 8 s rule | 64; 56; 20 |
| | As many hosts as there are `copies` die in the commit at which others leave, or just after it | 65 |
| | On 30 to 37 hosts with parity | 9 |
| | With a model and later containers; in Python; with `--drain-slow` | 52; 16; 3 |
| 4784d0e5 | Many faults of under half a second, among regroups. A preloaded library hid bug 2003. | 22, with 1,716 faults |
| 2a86f00c | Drawn faults; with a model | 16; 7 |

| Other checks | How much | Result |
|---|---|---|
| Directories of formats 1 to 5, through kills and full disks | 165 chains of up to four jobs | Five alarms. Four were the program's own uncaught exceptions at the start or the end. The text of the fifth was not kept. The last 125 chains, whose alarms were all read, had no wrong entry. |
| Later containers through jobs of other sizes; beside a replay that differs | 50 jobs; 6 | Right. |
| Python's records and keys of bytes, from the job and from `Results` | 84 drawn containers | Right. |
| `ReadSlices` on drawn files, and `Paths` on drawn graphs | 100 each, after two runs that were cut short | Right. In those two, FASTQ wrapped at one letter was refused twice, and slices of one byte over very long reads did not end in 100 s. |
| The example assembler, with kills | 49 runs | The same contigs each time. Two exited with 137 after a late kill, which is bug 1106. |
| The 78 cases for the bugs of 40e7e104 | | 56 pass as they are. 19 pass after the changelog's steps, or with less memory or no wait on notice. One has lost its trigger, and two of over 100 hosts were not run after the steps. |

## What was found

- **An interface that was down for a moment aborted the job, with its commits in memory,** if a conveyor was being made. That is [bug 2003](../bugs/2003-a-dead-route-has-small-packets.md).
  One drawn job met it. A plan aimed at it showed it in 6 of 6 runs, two of them at 494bcb61, and in none of 6 after the fix.
- A phase that named a container and also appended to lists took snapshots whose replay then differed. It now takes none.
- A later array that no commit has yet keeps its phase from taking snapshots. That costs only time, and is not mended.

The judge also flags three things that the manual states:

- A refused eviction can fail a phase.
- Of two hosts, one that came back at the last regroup loses the tie although it is the lowest. That ended three jobs.
- With one copy, a forced eviction and a death in the restore that followed lost a commit.

## Alarms that were not Relay's

- Two faults that took one address away ended together, so a cut was shorter than the record said.
- A launcher was sent to join through a host that had just been named.
- Ten launchers exited with 0 although their processes were killed. Those had already handed over. The judge's first correction let a planted crash pass for a drain, so it now holds only for a kill by the plan.

## Two reviews

- Commit 063ebb35 is right. It delays only a side without a quorum, and each wait ends with a farewell, a close, a death or the timeout. No test fails reliably without it.
- `miscounts_test.cpp` is as strict as the two tests that it replaced, since both of their checks are now one loop. No test makes a combiner's own check fail.

## Not checked

UCX, Slurm, MPI, C, threads, damaged disks, altered packets under a key, the progress in `relay status`, jobs of over 64 hosts, and real machines.
The wider parity groups met no more losses at once than `copies`.
