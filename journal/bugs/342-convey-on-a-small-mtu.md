# Bug 342: on an MTU below 1,500, a small `max_bytes` of `convey_new` aborted the job

**Found by** a tester of the clients.

**How it showed.** 8 nodes at an MTU of 1,450, `convey_new(65536, ...)` and items of 8 KiB: all ended in `convey_begin`, since the bound was
"too small for a network whose packets hold only 1398 bytes". The advice to raise `RELAY_MEMORY_BYTES` could not help.

**Cause.** `convey.h` doubles the bound until Relay accepts it, which needs a refusal before any connection and alike in all. That of
[bug 79](79-tiny-packets.md) comes afterwards, only in some processes, and fails the job.

**Fix.** `convey.h` tells Relay that its bound is a wish, through a call that is not for users. Each process then takes what its small packets need beyond
the doubled bound. A wish is also not squeezed after a loss ([bug 340](340-bound-after-a-loss.md)), since doubling gives better buffers.

**Test.** `c.convey.small_packets`.

**Cost.** `librelay` exports one more function. No plan changes.

**Attempt to break it.** 90 jobs at MTUs of 1,500, 1,450 and 576 found nothing.
