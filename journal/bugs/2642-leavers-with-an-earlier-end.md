# Bug 2642: processes that give `run` different ends are refused

**Found by** a last rerun of the case of a leaver in an exit handler. 54538ec7 does not have it.

**How it shows.** Processes that are to leave early call `run(2, ...)`, and the rest `run(5, ...)`. The first commit fails as `misuse`, with "its State differs". Nothing has been committed, and no answer is wrong.
With `run(2, ...)` in all, and then `run(5, ...)` in the rest, that case passes.

**Not mended.** A manifest now records the end of the call that made it, so that a retry can [undo repeated work](../2402-the-start-of-a-phase-is-kept.md), and processes compare their manifests whole.
To leave the end out of that comparison is not enough: `has_begun` in `keeper.cpp` reads it, and all must come to the same answer, since an epoch follows. The manifest should say only whether the commit is amid a call.

**Case.** `tests/known_bugs/state/leavers_with_an_earlier_end.sh`.
