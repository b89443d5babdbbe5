# A wait passes over idle containers

## The problem

Each turn advanced every conveyor, and each handler's turn worked out every chute's clearance anew, which is quadratic. A hop of a lone walk waits for a turn.

## Options

| Option | Verdict |
|---|---|
| Containers share links | The right cure, and the only one for the cost of making a container. Not tried: the links were being rebuilt. |
| A bit for each conveyor in the doorbell | Exact, but an atomic write for each block, and another way for sockets. Not built. |
| Serve idle ones at a fixed interval | Two mailboxes that answer each other over a network would pay it on every hop. Not built. |
| **Pass one over for an eighth of the time that it has been quiet, at most 1 ms** | Chosen. |

P7 holds, since every conveyor is still advanced. `progress()` passes over none, nor does a turn that may end in a nap, and none that may close or has items waiting is passed over.
Clearances are now worked out only when the rules change, since a mailbox's handler may do all that the program may.

## Measured

The machine was a shared Intel Xeon with a load of about 40, and each job had three of its cores. Figures are from two runs in turn. One item goes round three processes of one node.

| µs a hop | Alone | Beside 15 arrays | Ratio |
|---|---|---|---|
| Before | 1.26, 1.11 | 24.4, 19.8 | 19, 18 |
| After | 1.44, 1.51 | 2.05, 2.07 | 1.4, 1.4 |

The two changes were not timed apart. "After" also has the changes to waiting of commit 45ec1eab, so the slower lone hop is not yet explained.
On a shared core an idle turn arms the doorbell at once, so little is passed over there.

## What is left

1. **Making, using and destroying a small array** took 0.8 to 1.9 ms, before and after, against an aim of 0.3. Each makes links through the control thread.
   Either share links, or keep a destroyed container's conveyor for the next. Both need another way to compare labels before an item passes, which the handshake does today.
2. **One way to attach.** `ConveyorBase` now has three more private hooks: `lead`, `dismiss_followers` and `may_skip_turn`. Give its constructor a client with the keeper, the revision
   and "is in a handler", and its advance a struct for the three notes. `tests/sim/state/model_conveyor.cpp` must define every such member.
3. **A conveyor that feeds counters still crawls** beside a process that polls an open epoch (bug 169). That process may run no operation, so it can only set aside, and
   `BesideAPhase.ATargetThatPollsHoldsItsSenderBack` demands that it does so slowly. The cure is to apply the built-in operations there, which changes the rule that a plain conveyor's calls change no part.
