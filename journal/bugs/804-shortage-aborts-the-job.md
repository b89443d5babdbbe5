# Bug 804: one process's shortage aborted a job that would have outlived its death

**Found by** independent checks of the committed state and of the guards.

**How it showed.** A refusal of memory aborted the job after leavers, in a newcomer, after a loss on one node, and inside a hand-over.
A lack of descriptors always did. The commits in memory were gone.

**Cause.** The ruling dropped the starved only within a budget of losses, which was a floor and often too low. But an abort is
sure to lose the commits.

**Fix.** There is no budget. Up to half of the job and any number of newcomers are dropped, for descriptors too. In a
hand-over, the first refusal only costs a regroup, after which that machine takes no share.

**Cost.** Without enough copies, the job now ends with "the committed state is gone" after it has named the starved.

**Test.** `state.events.NoRoom`, `launcher.test_shortage`.
