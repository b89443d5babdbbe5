# The endgame: counting waves, and a vote

## The problem

`done` anywhere must mean that every item has been delivered everywhere (P3), with millions still at
intermediate hops a moment before. And if a process dies meanwhile, the survivors must agree on whether
the epoch was done (P6), without waiting for paused processes unless they really must.

## Options

Messages are counted for an empty epoch at 256 x 16. Only the last option was built.

| | Network messages | One-way trips over the tree | Deliveries may push | A pause hides a loss |
|---|---|---|---|---|
| End-of-stream marks on every link, as in bale | 65,280 | none | no | Its `done` is local, so it fails P3 |
| Marks, then a barrier | 65,790 | 2 | no | if the root is the paused one |
| Counts sent up whenever they change; the root decides | 510 | 2 | no | whenever the root is paused or dead and all have closed |
| **Waves of counts, then a closing wave that is a vote** | 1,020 | 4 | yes | only during the closing wave |

The third looked best at first, and it is the fastest. It fails on this case: rank 0 is paused before it
has closed, the others close and report, and then one of them is killed. The survivors can't tell that
from rank 0 having declared `done` just before it was paused, so they must wait for it. That breaks the
rule that no process is special.

With one more round, a process votes only after the root has seen everything delivered. Anyone who has
not voted knows by itself that nobody is done. The same round is the second of the two equal waves that
prove an epoch quiet when deliveries push more items, so one protocol serves both kinds of epoch.

## Waves that do not spin

Repeated waves sound like polling. But a process answers only when it has closed and holds no item, so
whoever has work, or is paused, holds the wave up, and nothing is sent meanwhile. The one gap is items
that sit in the network during a cut: everyone is at rest and the sums stay unequal. The root then
doubles a pause between waves, up to 20 ms.

## Whose thread

The control thread could run the waves, and would keep them going while an application computes. But
every step would then wake another thread, and a process that is not calling `advance` can't finish its
epoch anyway. So waves travel on small links of the conveyor's own, and the two threads share only the
ledger of votes (`src/membership/ledger.hpp`).
