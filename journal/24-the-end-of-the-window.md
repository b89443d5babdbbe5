# The end of the window: credit, or a margin?

## The problem

A paused process's kernel may drop packets that it had invited. [18](18-packets-and-wake-ups.md) made the
sender retry steadily, but Linux allows that only for up to three packets. At an MTU of 1,500 it was
dozens. A pause of 30 s then cost 24 s more, and one of four minutes could break the link, against P5.

## Options

| Option | Why not |
|---|---|
| Unlock the receive buffer, so that the kernel grows it | P9 would have no bound. |
| Never use the last quarter of the window | A sender can't tell a full buffer from a small window, so it could wait for ever. |
| Credit on a second connection | Twice the connections, and a bare packet for each credit. |
| Credit in Relay's own frames (ce8d918) | Built. See below. |
| **Enter the last quarter of the window three packets at a time** (3b07da3) | |

We had twice written that credit was the cure. It must not wait behind unread frames, or a jam in one
direction stops the other. So a receiver needs room in its own memory for all that it has granted, and the
socket needs a third more than that. Under 8 MiB, frames at 256 x 16 shrank from 51 to 39 KiB, and items of
64 KiB no longer fitted. Nor did it end the drops: a socket that was three quarters full by its bytes was
103% full by the kernel's count.

The margin changes nothing on the wire. A sender asks its kernel for the peer's window when it has used up
what it last saw, and nothing tells it when a window moves, so it looks again after 100 us, and then ever
less often, down to ten times a second. Where a frame is one packet, the send buffer fills before the rule applies.

## Rates

Million updates a second on two hops, on 32 AMD cores, as medians of five runs in turn with the code
before each. Sockets of 128 KiB are those of 256 x 16.

| Shape | Sockets | MTU | Before | Credit | Before | Margin |
|---|---|---|---|---|---|---|
| 8 x 4 | default | 65,536 | 806 | 807 | 832 | 827 |
| 8 x 4 | 128 KiB | 65,536 | 806 | 798 | 807 | 815 |
| 16 x 16 | default | 65,536 | 387 | 379 | 420 | 434 |
| 16 x 16 | 128 KiB | 65,536 | 483 | **351** | 536 | 521 |
| 8 x 4 | default | 1,500 | 716 | 776 | 765 | 799 |
| 8 x 4 | 128 KiB | 1,500 | 742 | 770 | 778 | 796 |
| 16 x 16 | default | 1,500 | 391 | 378 | 432 | **401** |
| 16 x 16 | 128 KiB | 1,500 | 485 | **333** | 527 | **485** |

So in the case that is most like the customer's, credit costs 27% to 31%, and the margin 3% to 8%. The worst
runs were 309 with credit, and 464 with the margin.

Two things were found afterwards. With the default three hops, which we had not timed, 16 x 16 fell from 591
to 551, and 64 x 16 from 493 to 460 (medians of seven): a crowded core wants the whole send buffer. A frame
that is one packet of 32 KiB or more can't outgrow a promise, so it now ignores the margin. That
gave back 6% at 16 x 16, and changed nothing at 8 x 4. And the pause
between looks first grew with each look, but every arriving packet prompts one, so a brief jam could cost
100 ms. It now grows with the time waited.

## Stalls

Twelve processes were jammed, and six stopped for 20 to 30 s. "Shrinking" means that the MTU fell to 576, and
segmentation offload went, while windows were on offer. These are single runs.

| Sockets | MTU | Connections that backed off, and seconds from waking to `done`: before | After |
|---|---|---|---|
| 34 KiB | 1,500 | 66, 24.0 | 0, 0.5 |
| 34 KiB | 60,000 | 0, 0.4 | 0, 0.3 |
| 128 KiB | 1,500, shrinking | 53, 27.1 | 0, 0.4; and in a second run 1, 6.2 |

## What the first form missed

With the margin alone, 28 connections still backed off in the last case, and we had blamed drops at both ends
at once. `ss` showed something else. In each, the peer had just 524 bytes unacknowledged. Linux ignores a window
that shrinks by less than one step of its scale, which was 1,024 bytes. So the peer went on numbering its
acknowledgements beyond the closed window, and they were all discarded. Every socket now asks for steps of 16
bytes, which is less than any frame. That caps a window at 1 MiB.

## What is left

If packets shrink so far that the promise is wrong by more than a quarter, the drop comes before the margin.
With sockets of 1 MiB and an MTU that fell from 9,000 to 576, 3 of 132 connections backed off. Credit at
three quarters would not have helped: one of those sockets was full at 43%.
