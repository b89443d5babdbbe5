# Bug 46: a forwarder starved one sender for as long as another streamed

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** One flushed item shared a forwarder with a stream to the same slow target, and with a trickle to another. It
arrived only when the stream ended.

**Cause.** Each turn began after the last link that had moved. The trickle always moved, so the turn always began with the
stream, which took all the room.

**Fix.** The porter keeps its links in the order in which they last moved. One that waits for room stays in front of all that
have had some since.

**Test.** `Porter.AnItemGetsItsTurnAtAFullLinkBesideAStreamToItAndATrickleElsewhere`, which fails without the fix.

**Cost.** For each link, 16 bytes, and a store or two in each turn that forwards. Nothing for each item.

**Attempt to break it.** On one, two and three cores and over UCX the item took 0.5 to 0.6 s, where the old code held it to the
stream's end, and 0.1 s with little memory. Not broken.
