# The promises, with chains, slices, runs and shares

A model that had written none of the code checked builds from commit a298a132 to a47d4058, on three cores of a busy machine.
It used only the public interface.

## What was run

| Check | How much | Result |
|---|---|---|
| Eleven kinds of container against a serial model, in C++, and six in Python. They change by updates, handlers, threads, kept pointers, views, walks, erasures, copies and `update_here`. Half a phase must be just its finished slices. | About 200 jobs with 1,200 restores, over 100 of them of half a phase. The faults were kills, pauses, drains, newcomers, new jobs of another size, and backups. Two jobs had 66 nodes, and 28 began with a directory of 08f545a7. | No wrong value, and no lost commit. A planted omission was noticed. |
| Snapshots, also with slices that differ or add directly | 14 of those jobs, with 25 replays, and two or more that went back | Right. |
| Keys of 1 to 40 bytes and values of 1 to 9,000, through chains, gathers and another job size; logged tables with each operation | 9 and 4 runs | Right. |
| Order, counts and `done` on shaped and lossy links, with resets and pauses | 32 jobs | No wrong item. Two did not end well: see below. |
| The outside check, which records clients under faults | 75 jobs at a298a132, 53 at 254f4923, 87 at c8e04c5b, and 15 at a47d4058 | See below. Its judge noticed all 39 plants twice. The third time one plant undid a commit that nobody had confirmed, which is no error. |
| The samples of 14 pages of the manual of 08f545a7, at 254f4923 | | All pass but the page on state, whose several `Checkpoints` now need names, as the changelog says. |

## What was found

- **A slice that asked a gather, or wrote to a container of another `Updates`, lost that after a kill,** and the phase was `done`. Mended, and checked again.
- **A commit was lost that the other end of a dead path would have kept.** The end that stayed could be reached only through a host whose processes had just died. Mended, and the same plan kept its commit twice.
- A reset of a launcher's connection while the job formed made the start fail after a minute, with the blame on node rank 0. It was seen once, and not tried on an earlier build.

## Alarms that were not Relay's, or not settled

- Two slow restores, a new job that found nothing in its minute, and a model's job that stood still all came while the machine's load was up to 430.
  The two plans were then run once more with less load, and raised nothing. The directory had its commit, and the model was busy in its own code.
- One commit with parity was gone after two deaths and a dead path without a third, which is one more than `copies`.
- One stall was reported of a generation whose members had all been killed.
- **Not settled:** in that same load, 20 hosts with 3% loss at an MTU of 60,000 kept moving but did not end in 150 s. It was not compared with an earlier build.

A commit of slices that failed may be restored from memory without being on disk. A new job then makes those slices again, and the answer is right.

Not covered: real machines, UCX, disk faults and lack of memory.
