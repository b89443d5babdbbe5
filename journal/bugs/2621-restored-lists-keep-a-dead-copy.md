# Bug 2621: restored lists keep a dead copy of the part

**Found by** a model that tested Relay at its limits.

**How it shows.** After a restore, `KeyedLists` keep a freed copy of the part in the heap, beyond the manual's figures.
On 8 nodes, the restore took 2.1 times the part and the next commit 2.6, where 1.9 are promised.

**Cause.** The rows of a restore wait in blocks of 8 KiB, and those of all lanes lie mixed in the heap. `LoadedRows::move_into` freed them after the restore had trimmed it.

**Fix.** A lane's blocks grow to 64 KiB, each gives its pages back as soon as it is packed, and the heap is trimmed at the end. A trim alone would have left the peak.

**Test.** `BoundedMemory.RestoredListsLeaveNoCopyInTheHeap`. **Cost:** a system call for each block.
