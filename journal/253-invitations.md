# Can an empty epoch cross the network four times? When it follows another

## The problem

[An empty epoch](150-an-empty-epoch-takes-one-wave.md) on 256 nodes went up the tree (2 crossings), to the witnesses and back (2), and down (2). The middle two exist only so that
a paused root does not hide a loss. In general they can't go. If the root's node may have been paused at any time, somebody else must hear from it after the last process has closed.

But the round trip matters only in an epoch that is short, and a root can hardly have been paused for long in one of those.

## The options

| Option | Crossings at 256 nodes | Verdict |
|---|---|---|
| The 16 processes of the root's node each have 16 children | 4 | That node would handle 510 packets, which on machines of one core is the whole cost. Not built |
| The root is done last, once a witness has confirmed | 4 | The agents' ruling would have to know who the root is, and a witness could no longer close with a reset. Not built |
| A witness votes once the root's node has closed | 4 | A root that is paused at any time in a long wait hides a loss |
| ... only if that news is recent, in every epoch | 4 | A witness has to wait for a word from the root, so every epoch with items would cost the root 16 more packets |
| **... and only after an empty epoch** | 4 | Chosen. All know whether the last epoch was empty, so nothing has to be agreed |

*Recent* needs no common clock. The invitation was sent after the witness's own last answer, so it accepts within 0.1 s of that. Otherwise it answers
without a vote, and the old wave follows. The clock only chooses the wave: `done` still needs a vote in every ledger. Jobs of up to 17 nodes have four crossings anyway, and are unchanged.

## What it gains

Counted by `tests/unit/endgame/whole_tree_test.cpp`, as crossings and steps in a row.

| | bba8e21 | A first empty epoch | A later one |
|---|---|---|---|
| 256 x 16 | 8, 12 | 6, 8 | **4, 6** |
| 1,000 x 16 | 12, 16 | 8, 10 | **6, 8** |

It has not been timed on real machines, and emulated nodes have no delay.

**The price.** In such an epoch the root is the one that vouches. If its node is paused within those 0.1 s, and all others close, a loss waits for it. The first epoch with items
after an empty one costs 16 more packets.

## How it was checked

The simulator's story `faults-in-empty-epochs` passed 8,000 seeds. With invitations forced on in every job of two nodes or more, so that real engines and links carried them,
12,000 mixed seeds and 29,308 runs with a crash at every step passed too. The model has `-DINVITED`, in which everyone votes early.

## What is left, in order

1. Time it on real machines. Where an empty epoch takes more than 0.1 s, as it may on 1,000 machines of one core, no invitation is accepted, and they only cost their packets.
2. Epochs with a few items still take eight crossings.

**A trap.** An edge now holds up to three messages: `done`, a notice and an invitation. Its credit is four.
