# Bug 1364: survivors lost keys to each other in a second restore

**Found by** an independent check of clients' records, [once](../verification/fixes-of-lost-commits.md). Reading gave a way to repeat it, which need not be the same.

**How it showed.** Six nodes had one copy and a directory. One was lost, and after the restore three more. A survivor then lost 336 of its keys to the other. All values were right.

**Cause.** The new owners were derived from the newest sequel that was whole, or else from the commit. But the second loss had taken part of the sequel.
By reading, a whole sequel of a restore that had failed everywhere was also taken, though no program had seen its owners.

**Fix.** They are derived from the newest record that was done for a survivor, whole or not, unless the commit is newer.

**Test.** `python.test_owners`.
