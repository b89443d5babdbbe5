# Why did a commit of little data take 6 s on 500 machines?

## The problem

With 2 million counts a process, a commit took 5.9 and 6.0 s on 500 machines. On 256 with twice the table it had taken 2.6 s, also without a cap.

A part there has about 123,000 entries, or 1.97 MB, which is just under `large_part_bytes`. So it got two copies where the larger table got parity.
A node's copies all go to the two other nodes of its group. That is about 14 MB over each of two links, while 497 stand idle. At that size `relay plan` gives a link bursts of 176 KiB, each of which must be asked for.
We take this to be the cause. It follows from the placement and the plan, and was not traced on those machines.

## The design

- **From 30 nodes on, the parts of one node count together** against `large_part_bytes`. From there on [a node shares stripes with 29 others or more](2022-wider-groups.md), and parity sends two thirds of the bytes.
  With 16 processes a node, a part of 128 KiB now gets parity. Smaller jobs, and nodes of one process, are as before.
- **A small shard is cut into smaller chunks,** down to 8 KiB, so that every holder of its stripe collects some. A shard of 55 KB was one chunk, and its stripe's collector was as good as random.
  Parity is made byte by byte, so what is stored does not change.

## Measurements

`relay-phase --depth 1 --keep commit` on 32 namespaces of four processes, with links of 20 Mbit/s and 2 MiB of buffers, so that links send in bursts. Three runs in turn, on four cores of a busy machine.

| The commit | Seconds | MB |
|---|---|---|
| *100,000 updates a process* | | |
| Copies, as before | 1.62, 1.65, 1.73 | 102 |
| Parity | 2.05, 2.09, 2.15 | 67 |
| Parity in smaller chunks | 1.47, 1.49, 1.52 | 67 |
| *200,000* | | |
| Copies | 3.29, 3.41, 3.45 | 198 |
| Parity in smaller chunks | 2.34, 2.35, 2.37 | 126 |

**Parity alone was slower than copies,** although it sent less, since the busiest collector set the time. The links' limit is 0.84 and 1.6 s. Chunks and sums still go mostly one after the other.
With links of 1 Gbit/s and hosts that stood still for a fifth of the time, copies took 2.1 and 2.9 s, and parity in whole chunks 2.1 and 1.5 s.

These links have no delay, so they show the bytes and the balance, and hardly the waits for credit. A commit that takes half a second or more now logs its steps at the level `info`.

## What it costs

A lost node's share of such a container is rebuilt from 14 or 17 blocks for each shard, where a copy was simply there. Its odds become those of parity: a few losses are safer, and the loss of a twelfth of the job at once is less so.
