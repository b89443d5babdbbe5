# Bug 38: a conveyor beside an open phase deadlocked

**How it showed.** Python's `for items, _ in conveyor.stream(...): counts.add(items)` hung on large input. So did the same in C++, an epoch
after updates, and making a conveyor in a phase.

**Cause.** One process waited for room and served only the containers. Its target waited in the epoch, and served only the conveyor.

**Fix.** A plain conveyor's `advance` and constructor serve a phase that is open. That is not enough: a target that has made no update yet must
keep its part still, so it takes nothing. So an update that has been stuck for 0.5 s goes to overflow memory, if this process or a neighbour in the
tree is in a plain epoch. A process that has an `Updates` gives its neighbours notice as it begins one. Without such an epoch, updates wait as before.

**Tests.** `cluster.BesideAPhase.*`, and `test_a_stream_may_feed_counters` in `python.test_counters`.

**Cost.** `advance` may run handlers and change a part while a phase is open; otherwise it pays one test. In a program with an `Updates`, each plain epoch,
those of a commit too, has one more message each way on each edge of the tree. A paused target can't be told from one that has not begun, so beside
an open epoch a pause makes overflow memory grow by what the program sends.

**Still open.** An update still waits for ever for a target whose phase has not begun, if that is in the *constructor* of a plain conveyor, or if overflow memory has a cap.
`progress()` in every process beforehand avoids both. `OpenHangs` in `python.test_counters` shows the first, as an expected failure.
