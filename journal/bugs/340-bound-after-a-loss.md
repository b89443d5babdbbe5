# Bug 340: one crash could make the memory bound too small

**Found by** a tester of the core.

**How it showed.** 8 processes on 2 nodes lost one and regrouped. The same conveyor then threw `MisuseError` in every survivor: with the
bound that Relay's own message had asked for, and with the default bound and items of 512 KiB.

**Cause.** Each generation is planned afresh, and a ragged shape can need more than the even one that it came from.

**Fix.** After a regroup, if nothing fits, the plan gives up the full shares of links to other nodes, and then takes rings and frames down to
a quarter of their usual least. It leaves room for small packets if it can. That keeps the bound. If it is not enough, the default bound grows to the next whole MiB that does, and small
packets may pass it too, as in a job of over 4,096 processes. `memory_bound_bytes` reports that. A plan that fitted before is the same as it was.

**Test.** The units `PlanAfterALoss`, and `cluster.Recovery.OutlivesALossThatRaisesTheNeedForMemory`.

**Cost.** Such a conveyor has small buffers, and is slower: with the very least bound, 13 survivors on 4 cores took 9 s for an exchange that 15 did in under 1 s. Survivors with large items may use more than 8 MiB
unless a bound is given. A newcomer does not know the job's earlier shapes, so all this holds for any conveyor after any regroup.

**What that left.** A bound that was given never grew, and no buffer can be smaller than an item. So with large items the error remains.
15 shapes of up to 4,096 processes were each given their least bound and 6 kinds of loss. With items of 16 bytes to 1 KiB, 22 to 26 of the 90
were refused before, and none is now. With 4 KiB it was 26 and is 17, and from 8 KiB nothing is gained. The worst needed 14% more at 4 KiB,
24% at 8 KiB and 54% at 512 KiB. Passing the bound would break one promise to keep another, and holding back room from the start would change
or refuse jobs that work.
On an MTU below 1,500, the usual plan for the survivors may also fit a given bound so tightly that it is refused for its packets, as bug 79 tells.
That plan is right on a larger MTU, and the processes do not agree on theirs before they plan.

**Attempt to break it.** 293 jobs, most with squeezed buffers, delivered exactly, with hot targets, containers and pauses, and used at most 72% of their bound. Over UCX a bound that only just did is still refused after a loss, even with small items.

**Second fix.** To end the survivors loses their commits, which is worse than passing the bound. So after a regroup a given bound grows too, as the last resort, and small packets may pass it.
Each process that takes more than it was given logs that, once for each new peak. The test is `Recovery.AGivenBoundThatALossMakesTooSmallGrowsAndIsLogged`.
