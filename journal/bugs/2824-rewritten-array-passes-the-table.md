# Bug 2824: a rewritten array peaked above the table of a commit's memory

**Found by** a model that tested Relay at its limits.

**How it showed.** From its third commit on, an array of random words that each phase rewrites took 2.11 times its size on 8 nodes, where the manual says 1.9. On 4 nodes it was 3.24 for 3.1, and on 16 it was 1.61 for 1.5.

**Cause.** The commit wrote the array's changes until they passed an eighth of it, and then gave them up. The buffers that it keeps for parity were resident meanwhile.

**Fix.** It counts the elements that differ before it writes any.

**Test.** `BoundedMemory.ChangesThatAreGivenUpTakeNoMemory`. **Cost:** none. Such a commit does less.
