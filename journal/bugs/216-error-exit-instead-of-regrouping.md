# Bug 216: an exit with an error code instead of a regroup is in no list

**Mended** since this was written, by [the rule for lists](../100-who-is-in-a-list.md), which has the tests.

**Found by** someone who was not recorded.

**How it shows.** A failure has been reported, or a healthy job has agreed to regroup. One process then gives up by `sys.exit(3)`, or by `return 1` from `main`. The others go on without it, and no epoch fails.
Only `rank_of_previous` tells of it. It is what is left of bug 186.

**Cause.** Such a process leaves in good order, and to leave instead of regrouping is how a job shrinks.

**Fixed for exceptions.** A process that leaves because of one says so, and is then named like one that crashed. See bug 186 for the tests. In C++ the exception must unwind through the last `Job` or conveyor:
one that is caught before that, or a call of `leave()` in a handler, is leaving on purpose.

**Given up.** When `main`'s `Job` is destroyed, `return 1` and `return 0` have done the same, and the second must fail nothing. Nor does Python tell its exit handlers the code. The code exists only once the process has ended,
which may be any time later, and under another launcher no agent learns it. To hold the regroup until then would make the job wait for a process that has left it, and that may itself be waiting for the others.
To name every process that leaves after a loss was built, and undone: it failed the next epoch of a program that sheds ranks after a loss, and regroups once.

**Attempt to break it.** To see an exception behind a replaced `sys.excepthook`, the exit looked at `sys.last_value`. But pytest leaves that set, and a deliberate `sys.exit(0)` was then named, so that look is gone.
Such a script is in no list, nor is one that calls `leave()` in a `finally`.
