# Bug 802: a lost first state came back as empty containers

**Found by** an independent check of the committed state.

**How it showed.** A program filled a map once, before its first restore. After more losses than copies in phase 0, `restore()` was `done`
and the map empty.

**Cause.** The fall-back of bug 18 assumed that the program fills its containers in every attempt.

**Fix.** The first restore sums a hash of every entry, which does not depend on the owners. The fall-back compares that sum,
and reports the state as gone if it differs.

**Not chosen.** To fail whenever the first state is gone would abort every program that does make it again, also with a directory.

**Cost.** One more pass over the containers in the first restore. Lists that are filled in another order count as different.

**Test.** `launcher.test_catching_up`, the two tests of the first state.
