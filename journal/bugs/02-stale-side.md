# Bug 2: a side that was left behind replaced newer commits

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A host woke with phase 3 in memory, regrouped alone, wrote that to the directory and removed phase
10.

**Cause.** Nothing said whose the directory was, and a restore preferred memory without looking at the disk.

**Fix.** The folder `relay-claim` holds one file, named by a random number. Each restore draws a new number and renames
the file, which only one can do from a given name. A job that holds commits may replace only a claim that one of its
processes knows, and all hear of a claim before it is made. A job that holds none may replace the claim that rank 0 saw
before an epoch that it then finished, so a rank 0 that was left behind can't take the survivors' claim. Publishing and
removing are ordered against the claim as `directory.hpp` explains. A restore also takes the directory's commit if that
is newer than any that is whole in memory. A lock would have kept a new job out for as long as a frozen host held it,
and comparing phases can't tell two lines of commits apart.

**Test.** `state.cases.Fence` and the units `CommitDirectory`. The simulator now also pauses and cuts before each
rename, `mkdir` and listing.

**Cost.** Four more epochs in a restore with a directory, and a few more file calls in each process at a commit. A
second job of the same program ends the first, since nothing tells a running job from a frozen one. With
`allow_minority`, the side that restores first goes on, even if it is the smaller. A side that holds nothing and has
only replacements counts as a new job: it undoes no commit, but ends the other side. Each process keeps 8 bytes for each
restore. Network file systems are still untested.

**Attempt to break it.** 300 jobs raced for one directory with pauses and kills, over 2,565 commits, and none was
undone. Three faults were found, and mended. A side that froze before its first restore took the directory from the live
side: a claim's upper 24 bits now stand for the run, and a process that has been there from the start refuses a claim of
its own run that it never heard of. A read-only directory could no longer be restored from: such a job now goes on
without a claim until it has to write. And a job that was overtaken while it read called the directory damaged, and
advised emptying it: it now says that it was overtaken. `state.cases.Fence` has the first two, and `CommitDirectory` the
third.

A second attempt found that a stray file in a `relay-claim` without a claim kept every job out, as "taken over". The
first claim now removes files there whose names are no numbers (`CommitDirectory`).
