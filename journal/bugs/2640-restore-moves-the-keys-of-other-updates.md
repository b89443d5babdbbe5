# Bug 2640: a restore moves the keys of another `Updates`

**Found by** a model that tested the last mends.

**How it shows.** After a loss, a restore changes the owners in an empty map of another `Updates`. A program that has asked `owner()` before it gets `MisuseError` from `update_here`, or misses keys.
54538ec7 kept those owners, so that a key had other owners in the two (bug 2514).

**Cause.** A restore kept the owners only if a container that it does not replace had entries.

**Fix.** It also keeps them once the program has asked such a container for an owner.

**Test.** `python.test_repeats`, `test_owners_that_the_program_has_asked_for_stay`. **Cost:** one load in `owner()`. Such a program has all its keys dealt out anew after a loss.
