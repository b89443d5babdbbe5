# Bug 18: a job that committed nothing planted its values in the next

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A job with seed 1 was killed before its first commit. The next had seed 1 in its value and seed 2 in
its table.

**Cause.** The first restore wrote a commit with the values and without the containers.

**Fix.** That commit is held only in memory, and is whole, with the containers too. A loss in phase 0 brings back both,
so the first attempt's values are not mixed with a later one's containers.

**Test.** `state.cases.Restores`.

**Cost.** The first restore saves and copies the first state, which takes the time and the memory of a commit. A loss in
phase 0 deals it out again.

**Attempt to break it.** The script was fixed, but the first fix restored nothing after a loss in phase 0. So a value
that was declared outside the attempt kept what the failed phase had done to it, and a total of 50 came out as 60. Now
the first state is restored. If a part of it is gone, as with `copies` = 0, the values are restored alone, as they were
before this fix, and only if a survivor may have begun the phase. A program that makes another first state in each
attempt then still gets the first values with its new containers. `state.cases.Restores` has the total.
