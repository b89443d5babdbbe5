# Bug 78: an item waits behind items for a rank that is computing (open)

**Found by** the review of commit 149963b that made the first list of bugs.

**How it shows.** On two hops, rank 3 pushes 60,000 items to rank 1, which computes for 8 s, and then one to rank 2. That one takes
7 s, although ranks 3, 0 and 2, its whole route, keep advancing. Nothing is lost or reordered.

**Cause.** The link from 3 to 0 carries items for both, first in first out. Rank 0 has no room for those at its front.

**Tried: more room at the forwarder,** by raising the memory bound, which is what setting the blocked items aside comes to. It only moves the
point at which the link blocks. Twelve processes on four nodes:

| Bound | Items for rank 1 | The one item took |
|---|---|---|
| 8 MiB | 60,000 | 6.8 s |
| 64 MiB | 60,000 | 1 ms |
| 64 MiB | 600,000 | 6.9 s |
| 512 MiB | 600,000 | under 1 ms |
| 512 MiB | 6,000,000 | 6.5 s |

**Why no forwarder can mend it alone.** A link's credit does not name targets. So whatever room the forwarder has, the sender can
fill it with items for a rank that has stopped, put one more in the link, and then have an item for another rank accepted.
Telling senders to stop comes too late: room must be kept for all that is under way, and again for each further rank that stops.

**What would.** The sender must keep count for each target, in one of two ways. Neither was built.

- Credit for each pair of ranks, with room set aside at each hop. That is a buffer for each of 4,096 destinations, which the
  grid exists to avoid. With items of 64 KiB, one item each is 256 MiB.
- The sender keeps each item until its target acknowledges it, and forwarders discard what they can't pass on. This fits in
  bounded memory, so a fix is not impossible. But it needs a sequence number and acknowledgements for each pair, and a second copy in `push`.
  It replaces the reason why P1 and P2 hold today, that no hop ever drops or overtakes, to mend a delay that ends with the pause.

**Given up.** The one attempt that keeps the design, more room, was run and failed, and no forwarder can do better. The first cure breaks the brief's bound on memory. The second is another
protocol for every item, and would put P1 and P2 at risk for a delay that the brief allows: "a paused process only delays the epoch".

On one hop no link is shared between targets, and the bug can't show.

`known_bugs.78-bystander_holds_item` shows it.
