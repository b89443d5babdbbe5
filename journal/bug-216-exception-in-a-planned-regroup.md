# Bug 216: an exception during a regroup that no loss called for is in no list (open)

**How it shows.** A healthy job calls `regroup()`. Once that is agreed, one process ends by an uncaught exception instead of joining in. The others go on without it, and no epoch fails. It is what is left of bug 186.

**Cause.** Such a process leaves in good order, and to leave instead of regrouping is how a healthy job shrinks. To name every such process would fail the first epoch of programs that shrink with one call of `regroup()`.

**Left to try.** The process could say, as it leaves, that an exception is the reason: Python's `excepthook` knows, and so does `std::uncaught_exceptions()`. The agent would then leave it out of `Report::left`.
That would not cover `sys.exit(3)` or `return 1`, whose code is known only after the others may have gone on.

**Test.** `known_bugs.216-exception_in_a_planned_regroup`.
