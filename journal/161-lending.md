# Lending pages to the kernel pays only for large blocks that have left the cache

## The problem

`vmsplice` and `splice` took a throwaway prototype from 501 to 618 million updates a second at 256 x 16, and from 625 to 792 at 16 x 16, on Zen 3.

**We guessed that the product would gain as much.** But the prototype's copy into the kernel took 11.7 ns an item at 256 x 16, and ours takes 3.7. Our checksum has
just fetched the block, and with little in flight the kernel's pages are probably still in the cache. Pinning, checking and releasing lent pages takes 2.7.

## The design

A burst of four blocks or more goes through one pipe of the usual size. Its last frame asks for a *receipt*, and its blocks are free when that
comes. TCP's acknowledgement won't do, since between two sockets of one kernel the lent pages themselves wait in the peer's queue. A receipt
also tells the sender what it would otherwise have to ask its kernel. Whatever a socket refuses is read back out of the pipe and sent the ordinary way. A congested gateway does not lend.

## What it gains

Millions of verified updates a second on 32 threads of Zen 3, with the switches of 6c749193.

| Shape | Blocks | Copied | Lent |
|---|---|---|---|
| 256 x 16 | 4 KiB | 376 | 373 |
| ... with six gateways, past the bound | 4 KiB | 456 | 436 |
| 64 x 16 | 16 KiB | 575 | 576 |
| 16 x 16 | 16 KiB | 786, 750 | 817, 848 |
| 8 x 4, a core each, with longer bursts | 16 KiB | 886 | 791 |
| Later, [unpaced](162-pacing.md) and as it is now: 16 x 16 | 16 KiB | 744, 717 | 799, 838 |
| ... hot | 16 KiB | 488, 317 | 606, 571 |
| ... 64 x 16 | 16 KiB | 609 | 648 |

So a gateway lends where it has lanes with blocks of 16 KiB, and shares its core. It has not met a real network card, where the copy would vanish altogether.

Copied, the hot case is slower than bba8e21 (553, 490), which matters where `vmsplice` is forbidden. We have not found out why.

## Traps

- `splice` raises SIGPIPE, and has no flag against it.
- Widened pipes come out of an allowance for each user, and once that is spent all of the user's new pipes are tiny.
- `ss -m` counts lent pages as the socket's, so the bound still pays for them twice.
