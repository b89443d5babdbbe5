# Bug 2636: a retry repeats a change between the restore and the first plain phase

**Found by** the developer who mended the like for resumable calls.

**How it shows.** A change of the `State` between `restore()` and the first `run` or `phases()` is made again by every retry. The answer is then wrong.
One kill gave 200, where a calm run gives 100, with exit code 0. By reading, so is a change before a `commit()` that stands under a test of `phase()`.

**Cause.** Before the first plain call, Relay could not tell a repeat from a change that is meant for each attempt, and left both.

**Fix.** A commit records which containers were changed or opened there, and their digests. [The rule](../2700-what-a-retry-repeats.md) then undoes the repeats, in C++ and Python. What it still can't tell is bug 2638.

**Test.** `python.test_repeats`. **Cost:** two empty epochs and one pass over the containers in each attempt.
