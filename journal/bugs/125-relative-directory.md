# Bug 125: commits went elsewhere after a chdir

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** With a relative `directory`, a program changed its working directory in phase 2 of 5. Started again,
it went on from phase 2.

**Cause.** The path was looked up anew at each commit.

**Fix.** `Checkpoints` makes it absolute when it is made.

**Test.** `state.cases.Restores`.

**Cost.** None. Messages now have the absolute path.
