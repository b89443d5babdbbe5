# Bug 250: a thread that had ended hid a script's deadlock

**Found by** someone who was not recorded.

**How it showed.** A thread that `threading` had not started logged once, and ended. After that, processes that waited for each other hung in place of `misuse`.

**Cause.** The look for other threads of [bug 170](170-own-loops-give-false-misuse.md) began with `threading.active_count()`, which counts such a thread for ever.

**Fixed.** Only the kernel is asked.

**Test.** `test_a_deadlock_is_found_despite_handlers_in_c_and_a_thread_that_has_ended` in `python.test_counters`.

**Cost.** A script with several threads now makes that look too, once in 50 ms of standing still.

**Attempt to break it.** Calls from timers, a chain of short threads, handlers of SIGALRM and SIGINT, and a generator all work. Deadlocks are found after a thread pool, after asyncio and with a pause limit.
