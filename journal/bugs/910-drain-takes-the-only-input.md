# Bug 910: a drain takes away the only copy of an input (open)

**Found by** an independent check of `relay-kmer`.

**How it showed.** The only host that had some reads was drained, and its launcher exited with 0. The job then failed, since
nobody could read them.

**Cause.** A drain knows only of commits. A program can't say that its host is needed for anything else.

**Fix.** None was tried. Proposed: let a program hold its host, and refuse the drain while it does.

**Cost.** None so far.

**Test.** `known_bugs.910-drain_takes_the_only_input`, expected to fail.
