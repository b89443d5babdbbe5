# Bug 907: a rank that waited for its child was named for a slow processor

**Found by** an independent check of the operator's tools.

**How it showed.** Rank 0 ran `gzip` in each phase. With `--drain-slow`, one healthy host after another was drained.
And beside other work a host that really was throttled went unnamed, for which `test_slow_hosts` had been made to run alone.

**Cause.** All time outside Relay's naps was taken for time in which a core was wanted, so as to see SIGSTOP. That counted blocking calls, and missed stops
that fell into a nap. Beside 16 spinning processes on four cores, a host that was stopped for 95% of the time mostly seemed to want a core for 26 to 60%.

**Fix.** Only what is measured counts: time on a core, the kernel's delay, the host's share of stolen time, and stops. A stop or a freeze interrupts
the control thread's `epoll_wait`. For a second after each, that thread wakes every 10 ms and counts what it oversleeps.

**Tries that failed.** To look with each pace whether the main thread slept had the throttled host drained after up to 48 s in place of 13. To count the time
outside naps only in intervals with a stop spared the sleeper, but still missed the throttled host under load, in 3 of 4 tests.

**Cost.** A hundred wakes after each stop, and one read of `/proc/stat` every 2 s in each process of a job on several hosts. Stolen time was not tested.

**Test.** `launcher.test_slow_hosts`, which runs beside other tests again.
