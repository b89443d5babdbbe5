# Bug 88: `--dump ""` wrote nothing, with exit 0

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** So did `--histo`, `--plot` and `--checkpoint`, as when a script's variable is unset.

**Cause.** An empty path stands for an output that is not wanted.

**Fix.** It is a mistake on the command line.

**Test.** `kmer.errors.BadArguments`.

**Cost.** None.

**Attempt to break it.** `--histo ''`, `--dump=` and `-o ''` were refused with code 2.
