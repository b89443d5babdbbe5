# Test a commit on a model of the contract, not of the control plane

## The problem

The tests of `State` killed real processes at random moments. A window of a few instructions is rarely hit that way, a
process that was left behind never woke, and a kill spares the page cache, so no `fsync` mattered.

## Where to cut

| Design | For | Against |
|---|---|---|
| Put `State` into `relay-sim` | The real engine and membership below it | Its processes are state machines, and `State` blocks. It would be tied to fakes of a control plane that is to be replaced. |
| Give `Keeper` interfaces for messages and files, and fake those | A small test | Virtual calls and a seam for the test's sake. The containers' counting, on which resuming rests, would be left out. |
| Record the file-system calls of a real job, and replay each prefix | Real processes | It sees one order of the processes' calls, and no second job on a page cache that was never synced. Both disk errors below need that. |
| **Replace `Job` and `ConveyorBase` at link time by a model of the promises** | The library is unchanged, and everything above the conveyor is real. The model takes liberties that the real conveyor seldom does. | It follows the private members of `ConveyorBase`. A run takes 12 ms. |

Only the last was built. The prefix that it assumes of a failed epoch is checked by `relay-sim` and `relay-chaos`, which
already refused a gap in any epoch. The disk is a real folder with a note of what has been synced, so only `fsync` and
`write` are intercepted. `relay-chaos` runs the same program and the same rules on real processes.

## What it found

[Three ways to undo a commit](verification/each-promise.md#committed-state), in 80 of the first 30,000 seeds. Two had one
cause: whoever made a name also synced it, and others trusted a name that they could see. Now rank 0 syncs the directory
and the path to it at every restore, after it has chosen a commit. 294 real power cuts had found nothing, because ext4
saves all new names at any `fsync`.

## Can it fail?

Twenty errors were put into `src/state/` by hand, one at a time. Seven were a missing or misplaced `fsync` or rename.

| Caught by | Errors |
|---|---|
| The tests in `sim.state` | 17 |
| Only some tens of thousands of seeds | 2: removing old commits before the barrier, and starting afresh over a first commit, which has a unit test |
| Nothing | 1: keeping newer commits that are not whole, which costs only memory |

Seven of them, in receipts, copies and the choice of a commit, were also built into `relay-chaos`. Its `state-*` scenarios
caught each. They missed an eighth, removing the old commit just before publishing the new, which the simulator catches.

## Wrong guesses

- At first the model kept P6, and a restore that took any survivor's count of rounds went unnoticed. `State` is meant to
  need only P3, so in a third of the runs survivors may now miss a `done`.
- A gap planted in every conveyor garbled the commits' own messages, and was caught for that. It is now planted only in
  those of containers, and only in an epoch that is bound to fail, so it is the count of updates that must show it.
- `state-several-in-one-phase` ended with the state gone in 7 of 96 runs on crowded cores, and rightly. Clients read their
  orders inside a phase that had already failed, so two victims died with no restore between them. They now read them
  before the restore, and each of 96 runs resumed four times.
