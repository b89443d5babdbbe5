# Bug 38: a conveyor beside an open phase deadlocked

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Python's `for items, _ in conveyor.stream(...): counts.add(items)` hung on large input. So did the same in C++, an epoch
after updates, making a conveyor in a phase, and `finish()` inside an open epoch.

**Cause.** One process waited for room and served only the containers. Its target waited in the epoch, and served only the conveyor.

**A first fix was undone.** It served an open phase inside a plain `advance`, and let a sender that had been stuck for 0.5 s go on into overflow memory.
So handlers ran where the program did not expect them, and it lost items. A pause of 5 s took 920 MiB where it had taken 5. And Python's threads raced.

**Fix.** The target acts, and senders never stop waiting. A process that stands still in a plain `advance` or constructor *tends* the containers' conveyors
(`conveyor/lookout.hpp`): it forwards, lends room for large items, and sets its own arrivals aside. No handler runs and no part changes. They are delivered
first in its next turn of updates, and a container does not close before that. If its phase has not begun, only the links open, so containers may still be made and destroyed.

It starts after 2 ms if the caller has closed or can't push, after 0.1 s if it may only be polling, after 0.2 s in a constructor, and after 1 s if the
epoch may already be done elsewhere. An epoch that never stands still tends once in 0.1 s.

`finish()` can't pull for the program, which may have a batch on loan. If that leaves all waiting for each other, and that is certain, the job fails as `misuse`: see
[bug 56](56-extra-container.md). So does a target that has set aside all that `overflow_bytes` allows.

**Tests.** `cluster.BesideAPhase.*`, `cluster.Standstill.MoreThanACap...`, and `BesideAConveyor` in `python.test_counters`.

**Cost.** `push` and `pull` are unchanged, and `advance` has a few more stores and comparisons. What is set aside is applied one item at a time. Some is also taken where waiting
would have done, as by a target that polls or waits for a third process: see [bug 169](169-polling-target-takes-all.md), which has the limits.

**Attempt to break it.** Random programs with all kinds of container beside plain epochs and new conveyors (3 to 8 processes, 1 to 3 hops, kills and regroups, pauses, cuts, a slow link, ASan),
resumable phases with two kills, and Python threads were all exact and in order, and no handler ran in a plain call. But a target that polled a plain conveyor took 3.4 GiB
where it had taken 6 MiB. That is bug 169. Not tried: UCX, and a plain conveyor of `relay.h` beside containers.

**A loop that awaits the epoch.** The manual forbids a `finish()` inside an open epoch, so the roll call now also fails the job as `misuse` if the process that awaits that epoch is in a loop of its own.
The test is `cluster.Standstill.AFinishInsideAnEpochThatLoopsAwait`. The cost is that such a program, if its loop would have ended by a clock after more than about 7 s, no longer runs.

**Given up for the rest.** To refuse every such `finish()` at once would end all forms. But `relay-kmer` itself keeps an epoch open across its commits under a pause limit, and so may any program that never waits for that epoch meanwhile.
So the deadlock is still not found beside a loop that advances less than about ten times a second, or if the script that finishes has a signal handler or several threads. `known_bugs.38-finish_inside_a_slow_loop` shows it.
a moment later, and calls `finish()`, has made the same calls. Nor can `finish()` end the epoch for the program, which has not said that it has pushed all. `known_bugs.38-finish_inside_a_slow_loop` shows it.

**Left to try.** By reading, a conveyor of one job does not tend the containers of another, which another thread may be using. That would need a lock around each job's calls, `push` included.

**A further attempt to break it.** Its script and the case of 3bbd24f no longer hang. The documented loop was exact with 16 to 100 million items, on 3 to 8 processes, 1 to 4 emulated nodes and 1 to 3 hops, with two cuts, at 100 Mbit/s, with `max_nap` of 0 and 20 s, and with closed loops that sleep for up to 1 s a turn. Numbered items and items of up to 3 MB, far past the allowance, came in order to targets in an epoch or a constructor, with a pause of 4 s. The random programs were exact again, also with two kills. If all items go through one process it is about four times as slow as adding afterwards (40 million in 16 s against 4; 100 million in 37 s, after one run on a busy machine was cut off at 25 s). A C++ run that sent 40 million adds to one counter on 3 hops was cut off at 40 s on a busy machine, and not repeated. One process that kept its epoch open slowed the loop to 20,000 adds a second, and memory grew for each container: see bug 169. Not tried: UCX, delay, `relay.h`, and resumable phases again.
