# Bug 907: a rank that waits for its child is named for a slow processor (open)

**Found by** an independent check of the operator's tools.

**How it showed.** Rank 0 ran `gzip` in each phase. With `--drain-slow`, one healthy host after another was drained.

**Cause.** `pace_between` takes all time outside Relay's naps for time in which a core was wanted, so as to see SIGSTOP.

**A try that was undone.** With each pace, the control thread looked whether the main thread was asleep outside Relay, and for 10 s after that only the kernel's figures counted.
The sleeper was no longer named. But a host that was throttled by SIGSTOP was then drained after up to 48 s in place of 13, and `test_a_slow_processor` failed in 1 run of 3. Leaving out Relay's naps was not enough, and the rest was not traced.

**Left to try.** Count stops directly, as by the control thread's oversleeping, and read the stolen time from the kernel.

**Cost.** None so far.

**Test.** `known_bugs.907-busy_child_passes_for_a_slow_host`, expected to fail.
