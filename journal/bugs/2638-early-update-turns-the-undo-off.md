# Bug 2638: a retry repeats a change between two plain loops

**Found by** a model that tested the last mends.

**How it shows.** A retry repeats a change that precedes a later `run` or `phases()`, and the answer is wrong. It is undone only for containers in C++, if that `run` is unfinished and they were not changed before the first.

**Mended in part.** One harmless update before the first `run` had turned the undo off for all containers, so that one kill gave 43 for 22. It now spares only its own. The test is `state.halves.SeesTheStart`, with the story `between adapted`.

**Not mended** for the rest. [A wider rule](../2700-what-a-retry-repeats.md) was built and broke right programs, and that entry shows two programs that no rule can tell apart.

**Case.** `tests/known_bugs/state/value_is_changed_twice.sh`.

**What that mend cost.** A model that tested it found a program that was right by the old accident. It sets one table up for its job's size before each of two runs, and the second setting is now undone.
The mend stays, since that undo warns and has its upgrade step, where the old wrong answer was silent. The case is `tests/known_bugs/state/setting_between_runs_is_undone.sh`.
