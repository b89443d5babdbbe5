# Bug 249: a pause fills the overflow memory of a handler that feeds its own mailbox (open)

**How it shows.** A handler passes items on to a process that is paused. Its overflow memory grows for as long as items come. At `overflow_bytes`, or when the system refuses memory, the phase fails with
`overflow`, though it ends well without the pause. [Bug 39](bug-39-overflow.md) took away the default cap, and this is what was left.

**Cause.** Such a handler only slows down, and never stops. If it did, two processes that send to each other could each wait for the other to take its items.

**Left to try.** Stop the handler near the cap, or past an allowance, and let it go on when a [roll call](bug-169-polling-target-takes-all.md) finds that all stand still, which a paused process prevents.
But so does one that polls with `progress()`, and its job would then hang or crawl where it now ends. Without a cap, the queue could go to a scratch file instead, which only moves the limit to the disk. Neither was built.

**Test.** `known_bugs.249-pause_fills_overflow_memory` is expected to fail.
