# Bug 249: a pause fills the overflow memory of a handler that feeds its own mailbox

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

**A first fix.** It seemed that there was no need to follow the waits. A pause differs from a circle in that somebody does not run. So the handler stops at a mark: half of the cap.
If no item leaves, its process asks rank 0, whose control thread asks every process, in three rounds, until each has called Relay again. If still none has left, the mark rises by three quarters of what is free.
So a circle gets all of its cap and then `overflow`, and a pause gets nothing, wherever on the route it is. The patience before a question triples with each rise, up to 1 s, which spares a target that is only slow.

**Cost.** Nothing below the mark. Above it, a circle also waits for a process that computes and has no part in it. Handlers that send four items for each, on 4 cores, one run each:

| | Before | After |
|---|---|---|
| 4 processes, no cap, a peak of 270 MiB | 2.00 s | 2.08 s |
| 64 processes, within a cap of 16 MiB | 0.82 s | 0.89 s |
| 64 processes, until `overflow` at that cap | 3.7 s | 9.0 s |

A second check found that wrong in three ways. A circle hung while a bystander waited for its result outside Relay, so the mark without a cap was undone.
A short cut of one link still gave `overflow`, since rank 0 reached both ends. And a mark that had risen stayed up for the rest of the phase.

**Fix.** The waits are followed after all, by `WaitTracer`. Every queue waits for at most one other: overflow memory for a link, a link's first item for a link of the next hop, and the last hop for
the overflow memory that stops its handler. The control thread asks one process after another along that trail, and each answers from inside a call of Relay. The mark rises only if the trail closes.
It ends at a process that is paused or computing, and at a link on which nothing has arrived, so those only delay. No bystander is asked. If it ends at a process that runs and takes nothing, as in a barrier,
that one may wait for anybody, and only then are all asked as before.

The mark is the least, since it last rose, of what is used plus half of what is free. Without a cap the step is 64 MiB, or half of what is used. Under a cap it replaces the brake.

**Cost of that.** Two new messages between processes. A handler that has 64 MiB for a process outside Relay now waits for it, as a program's `send` always did. On 4 shared cores and three hops, one run each:

| | First fix | Now |
|---|---|---|
| 24 processes, four items for each, no cap, a peak of 128 MiB | 14.0 s | 13.9 s |
| 24 processes, within a cap of 32 MiB | 1.2 s | 0.9 s |
| 64 processes, until `overflow` at 22 MiB | 6.7 s | 2.3 s |
| 64 processes, two mailboxes with blocks of 256 bytes, until `overflow` at 1 MiB | 5.9 s | 46 s |

The last is slower since every process now fills its cap before any fails.

**What no rule can do.** One call of a handler can't be stopped, so it must fit in the half that is free. Who holds the room for a `ByteMailbox`'s large items is not followed: there all are asked, which tells a pause, but not a cut of one link between two others.

**Tests.** The scenarios `OverflowStop`, and `cluster.cuts.HandlerUnderACap`.

**Two more forms,** found by an independent check of the containers. A walk that waited for a paused process held all its part's arrivals, up to the cap. It now has the same stop, for as long as it is in a send.
A walk that only polls with `progress()` has none, since it may be waiting for those senders. And a stopped `ByteMailbox` heard no grant of room, so its desk is now served in every turn.

A lead that a paused hot owner's helpers add up without bound is wrong: every 251st update goes straight to the owner, and stops its sender. `OverflowStop.HelpersOfAPausedHotOwnerHoldBackItsSenders` shows that.

**A fault in the fix,** found by an independent check. A process left its containers out of its answer while it was in a handler, but that state lasts to the end of a turn. So with several mailboxes, trails ended falsely:
a circle stood still for a minute, and a cut passed for a circle. They are now always in it. The test is `OverflowStop.ACircleIsFoundFromTheTurnOfAnyContainer`.

**The last two forms.** A walk that polls under a cap now stops taking arrivals two batches, or a 64th, short of the cap. It may wait for anybody, so its trail ends at once, and the mark rises only when all are found to run.
A process with a connection whose last bytes are unanswered does not count as running. An independent check added those whose bytes cannot leave their host. That covers a cut on no trail: between a polling walk and its informant, or between a hall and its borrower.
The tests are `OverflowStop.AWalkThatPolls...` and `ACutLinkThatIsOnNoTrailOnlyDelays`.

It first stopped at half of the cap, to leave room for the time between the end of a pause and the answer. An independent check then hung a walk that fitted, by a bystander that waited for it outside Relay.
So that time now comes from nine checks that all run. Such a bystander still holds up a walk that needs the last of its cap, or more.

Two runs still look alike, and both get `overflow` at the cap. In one, the walk polls for a process that calls Relay all the time and will answer later. In the other, that process answers only after the senders have sent more than the cap holds.
