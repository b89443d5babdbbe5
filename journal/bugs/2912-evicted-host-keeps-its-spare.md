# Bug 2912: an evicted host that misses a later regroup keeps its spare

**Found by** a model that tested the mend of [bug 2749](2749-more-removals-of-bridges.md).

**How it shows.** One of six hosts has a spare, and is cut off and evicted. Two others are drained in turn, and the cut heals. Its launcher stays, and the spare was admitted in 3 runs of 3. Without a later regroup, the launcher ends. No data is lost.

**Cause,** by reading. An agent learns that it was removed only from a ruling or a succession. One that is further behind gets a packed roster, which does not say so.

**Not mended.** Left to try: have the members refuse applicants of an agent that they have dropped, or list such agents in the roster.

**Case.** `tests/known_bugs/hosts/evicted_host_keeps_its_spare.sh`.
