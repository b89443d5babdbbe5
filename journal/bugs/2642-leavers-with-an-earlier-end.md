# Bug 2642: processes that give `run` different ends are refused

**Found by** a last rerun of the case of a leaver in an exit handler. 54538ec7 does not have it.

**How it shows.** Processes that are to leave early call `run(2, ...)`, and the rest `run(5, ...)`. The first commit fails as `misuse`, with "its State differs". Nothing has been committed, and no answer is wrong.
With `run(2, ...)` in all, and then `run(5, ...)` in the rest, that case passes.

**Cause.** A manifest records the end of the call that made it, for a retry's undo, and processes compare their manifests whole.

**Fix.** The first epoch of a commit also sums a hash of the call. If the ends differ, the manifest says only whether a resumable call goes on.

**Test.** `python.test_repeats`, `test_leavers_may_give_an_earlier_end`. **Cost:** before a plain loop with differing ends, a retry undoes nothing.
