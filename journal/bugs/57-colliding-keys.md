# Bug 57: crafted long keys collided under every multiplier

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** 512 keys of 80 bytes made a table split until 2 GiB were used up.

**Cause.** A change of a word's top bit passes a 64-bit product unchanged, whatever the multiplier, and the next word could undo it.

**Fix.** For keys of more than one word, the table folds in the upper half of each 128-bit product too, and starts from its random
multiplier. This is no cryptographic hash; it relies on that multiplier being unknown. The hash that chooses the owner is public and
stays as it was, so crafted keys can still all go to one process.

**Test.** The unit test `HashTable.KeysWhoseWordsUndoEachOthersTopBitsDoNotCollide`.

**Cost.** A wide multiplication for each word of a long key in place of a narrow one; not measured. Commits do not depend on this hash.

**Attempt to break it.** Three families of 4,096 crafted keys of 96 bytes (top bits, whole words, both halves) each took under 4 MiB.
