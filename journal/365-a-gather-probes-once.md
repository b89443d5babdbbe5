# A gather from a map probes once

## The problem

Key by key, it took 4.9 to 5.6 times an idle mailbox, against an aim of 4. Half of all samples were in the owner's loop, and about a third of those in a probe.
Looking ahead had already found each key's slot without a branch. The answer then threw that away, hashed again, and walked the bucket with branches that can't be predicted.

## Options

Nanoseconds for each of 6 million keys a process, with four processes on a **shared** Intel Xeon. Each figure is the median of nine phases, and the builds ran in turn.

| | Mailbox | Array | Map | Map, half the keys absent |
|---|---|---|---|---|
| cef35c67 | 5.7, 5.7, 5.9 | 16, 15, 16 | 38, 37, 40 | 52, 50, 55 |
| **Answer from the slot that was found** | 6.4, 5.4, 6.2 | 20, 13, 18 | **23, 23, 29** | 34, 35, 40 |
| ... and pull the questions of a batch at once | 5.7, 5.5, 6.4 | 15, 15, 19 | 23, 27, 28 | 34, 35, 39 |
| A busier series: cef35c67 | 6.4, 8.0, 6.8 | 31, 26, 20 | 54, 56, 41 | 70, 70, 53 |
| Answer from the slot | 7.6, 7.5, 5.7 | 23, 23, 15 | 37, 33, 26 | 48, 45, 37 |
| ... pull at once, and look up 512 keys before any reply | 7.6, 7.3, 5.5 | 26, 22, 15 | 38, 29, 25 | 52, 46, 40 |

So it went from 6.4 to 6.8 mailboxes to 3.6 to 4.7. `relay-containers` gave 3.5, 4.0 and 4.5 there. **That is about the aim, and not safely under it.**
*Wrong guesses:* that the pull of each question mattered, and that two short loops would beat a long one. Both were edits of a few lines, and were dropped.

A free slot now means that the key is absent. That holds only if no count still waits in the log, so the part is settled *before* any address is taken.

## What is left

The owner still has 38% of the samples, and over a quarter of those wait for the bucket's line. Absent keys cost more, probably for a mispredicted branch at each end.
