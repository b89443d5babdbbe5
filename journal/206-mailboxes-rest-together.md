# Mailboxes that answer each other: one endgame counts them all

## The problem

A handler could send only to its own mailbox and earlier containers ([entry 20](20-updates.md)), so a request whose reply causes the next request failed as misuse.
A conveyor that has come to rest may be woken only by its own deliveries, or two equal waves prove nothing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Rounds: keep what goes to a later mailbox for another epoch | Each answer in a chain costs several endgames. |
| One conveyor for all mailboxes | Every item is as large as the largest. |
| Waves of the updates layer's own, by collectives | Repeats the endgame, with an epoch for each wave. |
| **The first mailbox leads: its waves count the pushes and pulls of all mailboxes** | About 20 lines in the engine, and no new message. |

The proof of [entry 4](04-endgame.md) holds for the sums. The leader is at rest only while no mailbox has items in overflow memory or set aside, a delivery to any may wake it,
and an item carried by any bars its early vote. The followers stay open until it is done, and then close together with all other containers.
So a chain of mailboxes now takes two endgames in a row, and not one each. The price is that a container made after the last mailbox no longer ends beside it.

Waits must still point one way. A handler pauses for the overflow memory of a plain container or an earlier mailbox, and never for its own or a later one.

## Traps

- The leader's engine points at the followers'. `Updates::remove` dismisses them, since one may be destroyed in a phase.
- The Spin model and the simulators have no followers. Only real jobs test this.
