# Bug 1422: a queue for a hall passed for a circle

**Found by** an independent check of the containers.

**How it showed.** Handlers on nine ranks passed large items to one rank's `ByteMailbox`, under a cap. The phase crawled, and then failed with `overflow` in 4 of 5 runs.

**Causes.**

- The last cells of a large item waited for company, 20 ms on crowded cores, while they kept the hall from the next sender.
- A wait for a hall counted as a circle once all processes had run three times and the target had taken nothing. A hall can need nine hops to change hands.

**Fix.** Those cells are flushed, and such a wait takes nine checks. The checks alone ended the `overflow`, but left the crawl: 165,000 of 2 million items in 10 s. With the flush all took 0.7 s.

**Cost.** A true circle through a hall whose borrower is held up ends in `overflow` after 3 s, in place of 1 s, on seven ranks.

**Test.** `OverflowStop.AQueueForAHallIsNoCircle`.
