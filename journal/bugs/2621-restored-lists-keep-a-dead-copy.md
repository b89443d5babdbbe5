# Bug 2621: restored lists keep a dead copy of the part

**Found by** a model that tested Relay at its limits.

**How it shows.** After a restore, `KeyedLists` keep a freed copy of the part in the heap, beyond the manual's figures.
On 8 nodes, the restore took 2.1 times the part and the next commit 2.6, where 1.9 are promised.

**Not mended.** The cause comes from reading, and no fix has been tried.
`LoadedRows::move_into` frees its blocks only after `Dealer::deal_out` has trimmed the heap. It should map them, or trim afterwards.

**Case.** `tests/known_bugs/memory/restored_lists_keep_a_dead_copy.sh`.
