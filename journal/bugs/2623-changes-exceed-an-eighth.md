# Bug 2623: saved changes of a part of 1 to 8 MiB exceed an eighth

**Found by** a model that tested commits and resumable phases.

**How it shows.** The saved changes of a part of 1 to 8 MiB can take 1 MiB, which is more than the promised eighth.
On 4 nodes, commits held 2.77 times a part of 2.4 MB, where 2.25 are promised.

**Cause.** `most_chain_bytes` gave every part 1 MiB of room.

**Fix.** Only parts under that size may double.

**Test.** `Chain.MayDoubleOnlyIfItsPartsAreUnderAMiB`. **Cost:** parts of 1 to 8 MiB that don't compress are saved whole more often.
