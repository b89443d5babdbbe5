# Bug 2712: a larger job could not go on from half a phase

**Found by** a model that tested as an operator.

**How it showed.** Two processes had committed 512 MiB and some slices. Of 16 that resumed, two at a time needed 256 MiB more than the rest, and died.

**Cause.** What a restore carries along unread went to one process for each old one.

**Fix.** A piece that no changes follow is shared out shard by shard. That can't be done with a chain, since a reader applies changes to the pieces of the same process. So a job of over twice the size deals out the start and the slices, and saves each whole. A chain of a later container that the program has yet to make still goes to one process.

**Test.** `state.halves.SeesTheStart`, `test_a_larger_job_shares_out_what_it_carries_along`. **Cost:** such a job deals the container out once more, and holds it twice until the phase ends.
