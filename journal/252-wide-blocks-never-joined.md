# Requests and replies lost a tenth because wide blocks never joined

## The problem

At 16 x 16 a round of requests and replies was slower with lanes than without. A profile showed `vmsplice`, which needs a burst of four blocks, though a link never had items for more than three.

A gateway [joins part-filled blocks](120-lanes.md) of equal form. But a wide form carried its porter's last sample as a constant that nothing read, so no two were equal.
Every sender's few items then took a block and a credit of their own. **We had first guessed** that `flush` sent its neighbours' blocks too early.

## The change

All wide forms are equal. These are microseconds a round on 32 threads of Zen 3, in turn.

| Series | bba8e21 | Lanes | No lanes |
|---|---|---|---|
| Before | 7,347, 7,380, 7,605 | 8,294, 8,470, 8,176 | 7,011, 7,138, 6,837 |
| After | 6,409, 6,670 | 6,642, 7,056 | 6,566, 7,505 |

So the ratio went from 0.89 to 0.95, and lanes are no longer slower than going without. Two runs can't tell that from the floor of 0.97, so a longer series is left to do.
