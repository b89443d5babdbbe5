# Bug 2636: a retry repeats a change between the restore and the first plain phase

**Found by** the developer who mended the like for resumable calls.

**How it shows.** A change of the `State` between `restore()` and the first `run` or `phases()` is made again by every retry. The answer is then wrong.
One kill gave 200, where a calm run gives 100, with exit code 0. By reading, so is a change before a `commit()` that stands under a test of `phase()`.

**Not mended.** Before the first plain call, Relay can't tell a repeat from a change that is meant for each attempt. [A rule that went by the first attempt's record](../2700-what-a-retry-repeats.md) was built, and mended this case. It gave three right programs wrong answers, and was taken out.

**Case.** `tests/known_bugs/state/change_before_the_first_run_is_repeated.sh`.
