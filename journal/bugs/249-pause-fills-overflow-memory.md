# Bug 249: a pause fills the overflow memory of a handler that feeds its own mailbox (open)

**Found by** the comparison of the documents with the brief: row D3 of [the list of promises](../verification/list-of-promises.md).

**How it shows.** A handler passes items on to a process that is paused. Its overflow memory grows for as long as items come. At `overflow_bytes`, or when the system refuses memory, the phase fails with
`overflow`, though it ends well without the pause. [Bug 39](39-overflow.md) took away the default cap, and this is what was left.

**Cause.** Such a handler only slows down, and never stops. If it did, two processes that send to each other could each wait for the other to take its items.

**Given up.** Three rules that stop such a handler under a cap were built, and run with a cap of 16 MiB and pauses of 5 s. None was kept.

- *Stop at seven eighths of the cap.* Every pause only delayed the phase. But two processes that each sent the other 99% of a cap hung, and that program ends well without the rule.
- *Stop only when no further item fits.* That program ended, and a pause only delayed a handler that sends one item. One that sends three still failed, since it can't stop in the middle of a call.
  And two processes that really outgrew their caps hung, in place of `overflow`.
- *The same, but only for a target of a higher rank,* so that waits can't form a circle. Nothing hung on one hop, but a pause of a lower rank failed the phase as before.

A [roll call](169-polling-target-takes-all.md) could end those hangs only while no process polls with `progress()`. To end them all, a probe would have to follow the waits from process to process and through
the hops between. That is a new protocol, and was not built. Without a cap, a scratch file would only move the limit to the disk.

**Test.** `known_bugs.249-pause_fills_overflow_memory` is expected to fail.
