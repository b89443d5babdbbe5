# Recovery starts again, and output is published last

## The problem

A process may die at any moment, and the result must be the same. A reader must never find half a
file, even if the writer is the one that died, and the hosts may share no disk.

## What is redone

A lost rank held the k-mers of some minimizers, and those are scattered over all the reads. To
recompute only its part, the survivors would still have to read and scan the whole input, which is
more than half of the time of `count` (0.32 s of 0.59 s on 1 Gbase). Keeping their own buckets would
save at most the rest, and need a second way to place k-mers after every loss.

So an attempt keeps nothing, and recovery is a loop around it. There is one path through the code,
and a replacement joins like anyone else. The price is up to one whole run for each loss. We did not
build the partial form.

"The same" is easy to check because the graph is the same byte for byte: unitigs are spelled,
ordered and numbered by their texts alone.

## Who writes

| A dump of 2.4 GB from 32 processes, one run each | Whole run, s |
|---|---|
| All text goes to rank 0, which writes one file | 4.5 |
| `--parts`: each process writes its own | 1.3 |

Processes could also write into one shared file at agreed offsets. That needs a shared file system
with safe concurrent writes, and a temporary name that nobody removes if its maker dies. One writer
can use a file with no name, which the kernel removes, and works on any set of hosts. It is the
default, and `--parts` is for large jobs.

An epoch follows the last rename. Without it, a writer that died just before publishing would leave
survivors who had already reported success.

## What went wrong on the way

- An error that unwinds through a conveyor in mid-epoch fails the job as misuse, and that message
  outranks the real one. The abort has to come first (`team/job_failed.hpp`).
- With 32 processes, the one error was buried under 13 lines from the launcher, on which ranks had
  exited. The launcher now gathers exits for a second.
- Linux rarely refuses memory; it kills. The survivors would regroup with less memory, and die in
  turn. So the program watches what is left, and stops with an error first.
