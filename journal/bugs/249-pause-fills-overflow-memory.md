# Bug 249: a pause fills the overflow memory of a handler that feeds its own mailbox (open in part)

**Found by** the comparison of the documents with the brief: row D3 of [the list of promises](../verification/list-of-promises.md).

**How it shows.** A handler passes items on to a process that is paused. Its overflow memory grows for as long as items come. At `overflow_bytes`, or when the system refuses memory, the phase fails with
`overflow`, though it ends well without the pause. [Bug 39](39-overflow.md) took away the default cap, and this is what was left.

**Cause.** Such a handler only slows down, and never stops. If it did, two processes that send to each other could each wait for the other to take its items.

**Tries that failed.** Three rules that stop such a handler under a cap were built, and run with a cap of 16 MiB and pauses of 5 s. None was kept.

- *Stop at seven eighths of the cap.* Every pause only delayed the phase. But two processes that each sent the other 99% of a cap hung, and that program ends well without the rule.
- *Stop only when no further item fits.* That program ended, and a pause only delayed a handler that sends one item. One that sends three still failed, since it can't stop in the middle of a call.
  And two processes that really outgrew their caps hung, in place of `overflow`.
- *The same, but only for a target of a higher rank,* so that waits can't form a circle. Nothing hung on one hop, but a pause of a lower rank failed the phase as before.

A [roll call](169-polling-target-takes-all.md) could end those hangs only while no process polls with `progress()`. It seemed that a probe would have to follow the waits from process to process, and the bug was given up.

**Fix.** There is no need to follow the waits. A pause differs from a circle in that somebody does not run. So the handler stops at a mark: half of the cap.
If no item leaves, its process asks rank 0, whose control thread asks every process, in three rounds, until each has called Relay again. If still none has left, the mark rises by three quarters of what is free.
So a circle gets all of its cap and then `overflow`, and a pause gets nothing, wherever on the route it is. The patience before a question triples with each rise, up to 1 s, which spares a target that is only slow.

**Cost.** Nothing below the mark. Above it, a circle also waits for a process that computes and has no part in it. Handlers that send four items for each, on 4 cores, one run each:

| | Before | After |
|---|---|---|
| 4 processes, no cap, a peak of 270 MiB | 2.00 s | 2.08 s |
| 64 processes, within a cap of 16 MiB | 0.82 s | 0.89 s |
| 64 processes, until `overflow` at that cap | 3.7 s | 9.0 s |

**What is left.** One call of a handler can't be stopped, so it must fit in the half of the cap that is free. A second check found two more things, of which only a part is mended.

- The fix can hang a program that worked: a circle passes the mark while a bystander waits for its result outside Relay, as in `MPI_Barrier`. So the mark of 64 MiB that it had without a cap, as in the table, is undone,
  and a pause then still takes memory without bound. Under a cap, a process that sends to itself no longer stops. A circle of several still waits, and the log names the bystander. Left to try: ask only those on the routes of the held items.
- A short cut of the one link on which the items wait still ends in `overflow` if rank 0 reaches both ends. Left to try: a process with a stalled connection answers as absent.

**Tests.** The scenarios `OverflowStop`. The cases `known_bugs.249-*` show what is left.
