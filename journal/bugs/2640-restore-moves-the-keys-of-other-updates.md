# Bug 2640: a restore moves the keys of another `Updates`

**Found by** a model that tested the last mends.

**How it shows.** After a loss, a restore changes the owners in an empty map of another `Updates`. A program that has asked `owner()` before it gets `MisuseError` from `update_here`, or misses keys.
54538ec7 kept those owners, so that a key had other owners in the two (bug 2514).

**Not mended.** The cause comes from reading, and no fix has been tried.
`Updates::needs_same_owners` asks only whether a container has entries. A call of `owner()` should settle the map too.

**Case.** `tests/known_bugs/state/restore_moves_the_keys_of_other_updates.sh`.
