# A container that comes and goes keeps its conveyor

## The problem

Making, using and destroying a small array took 0.8 to 1.9 ms, against an aim of 0.3. Its phase takes a few microseconds. The rest is its links.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| All containers share one set of links | The only cure for the *first* container too. But a stalled container would fill the shared buffers, so P7 needs credit for each container on every link. |
| Keep any conveyor, and compare labels in an epoch of the constructor's | Serves containers that differ in size or type. But processes must first agree on *whether* there is a spare, and that needs one more conveyor. |
| Reuse a conveyor as soon as its container is destroyed | **The first guess, and wrong.** A tested program destroys one container before making the next in rank 0, and after it elsewhere. Only rank 0 would have a spare. |
| **Reuse it for the same label and options, once a phase has been done since** | A phase that is done shows that all have destroyed it. The handshake has already compared the label, so the constructor sends nothing and waits for nobody. |

Each container still has links of its own, so P7 is as it was. A conveyor is kept only the *second* time that its kind is destroyed within eight phases, so a program
that makes each container once holds no more memory than before. A loop makes three conveyors, and then alternates between two. A gather's label had the serial number
of its source, which a loop never repeats. It now has the source's label, which no other living container shares.

A process that takes a spare which another does not begins an epoch on links that the other has laid up. That one looks at its spares while it waits, and fails the job as misuse.
The items stay in the links, so none reaches a wrong container.

## One way to attach

That needed a conveyor that can change hands, and `ConveyorBase` had eleven private hooks for containers and two flags in the generation. Now its constructor takes a `ConveyorClient`.
The station asks that for the terms of each epoch (revision, notice, followers), reads its notes in each advance, and calls it to set arrivals aside.

## Measured

With four processes on a shared Intel Xeon, in three runs in turn, it took 1.58, 1.28 and 1.88 ms before, and 0.006, 0.145 and 0.008 after.
Each is the median of three loops of 50, so it leaves out the first three containers.

## What is left

1. The first three containers of a kind still pay for their links, and so does an array whose size changes each time.
2. Spares belong to an `Updates`. In Python a container lives as long as its `Updates`, so a script gains nothing.

Traps: whatever decides which spare is kept or taken must not depend on the order of destruction. And a conveyor that was tended between phases has already opened
its links for the next epoch, so its cursors must go with it.
