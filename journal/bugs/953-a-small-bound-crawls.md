# Bug 953: near the least memory bound, a stream between nodes crawled

Found by an independent check of the core. Under the bound that Relay's own error recommends, a stream made 4,500 items a second on idle cores.

**Cause.** The receiver granted two blocks, and waited for both. The sender could leave only one unacknowledged, and asked for an acknowledgement only if it had borrowed credit.
So each pair of blocks waited 40 ms for TCP's delayed one.

**Fix.** A sender also asks if it has blocks and credit for them, and has used all that it may leave unacknowledged. That costs one packet for each such burst.

**Test.** `Gateway.NorDoesOneThatMayHaveLessUnacknowledgedThanItIsGranted`, on a virtual clock. Without the fix it moves 76 items where 1,500 are possible.

**Two more forms** showed in a sweep over small sizes on that clock. The next block may not be filled yet, and another link may have the only floating block. A sender now asks in both cases.
Six such links moved 480 items in half a second where 5,328 are possible. The test is `Gateway.NorDoesOneWithManyLinksAndHardlyABlockForEach`.
