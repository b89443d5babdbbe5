# Bug 22: a key's default constructor broke the hash map

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With `Kmer() {}` as a key's constructor, a map had wrong entries with `done` under Clang, and
hung under GCC.

**Cause.** `Key{}` marked a free slot, and such a key has no fixed value.

**Fix.** Zero bytes mark a free slot, whatever the constructor does.

**Test.** The unit test `HashTable.DoesNotDependOnTheDefaultConstructorOfAKey`.

**Cost.** None. A commit holds keys and values, and not the mark, so older ones are read as before.

**Attempt to break it.** Keys with an empty constructor or a default that is not zero, and the zero key, were right in maps, lists, combining and gathers, under Clang with ASan.
