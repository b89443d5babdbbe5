# Bug 2638: a retry repeats a change of a value between two plain loops

**Found by** a model that tested the last mends.

**How it shows.** A value of the `State` is halved between two calls of `run`, with no test of `phase()`. A retry halves it again, with a warning, and the answer is wrong.

**Mended** for containers, in C++ and Python, and for values that are set back to their start: see [the rule](../2700-what-a-retry-repeats.md). One harmless update before the first `run` had turned the undo off, so that one kill gave 43 for 22. The test is `python.test_repeats`.

**Not mended** for other changes of values, for a write before the first loop to a container that no phase changes, and before the program's own `commit()`. That entry shows two programs that look the same to Relay, of which one needs the undo and the other is broken by it.

**Case.** `tests/known_bugs/state/value_is_changed_twice.sh`.
