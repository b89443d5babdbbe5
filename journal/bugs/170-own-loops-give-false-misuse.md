# Bug 170: a loop that waited for something outside Relay got a false `misuse`

**Found by** someone attacking the fix of bug 56.

**How it showed.** One process kept a closed epoch moving while it waited for a clock, a blocked thread or an asyncio task, and the others were in `finish()` or a constructor. After the timeout, the job failed as a deadlock.

**Cause.** The second fix of [bug 56](56-extra-container.md) guessed from a loop's time outside `advance`, and from other threads' processor time, that it would never end.

**Fix.** The guesses are gone. A deadlock is found only if every process is inside a call that waits.

**Tests.** `cluster.Standstill.NotWhileOneSpinsUntilAClockRunsOut`, and `FindDeadlock.NotIfOneIsInALoopOfItsOwn`.

**Cost.** Wrong programs with loops of their own hang again: [bug 171](171-deadlocks-that-are-not-certain.md). The tests that expected `misuse` of such loops now wait in `exchange` or a constructor.

**Attempt to break it.** Only the threads of the module `threading` were counted, so a script whose missing call came from another still got `misuse`. Counting every thread that was in Python code
could deadlock Python 3.11 in a garbage collection (`test_the_look_for_threads...`), and still missed signal handlers, and a C library's thread that had yet to call back.

**Fixed.** A script that stands still in `exchange` or `stream` now asks the kernel (`python/native/ways_in.cpp`). It counts as waiting only if it has no other thread and catches no signal. The exceptions can't make a call:
Relay's control thread, a thread that sleeps on OpenBLAS's own data, Python's own handler of Ctrl-C, handlers in C for faults, and those of `faulthandler` and `readline`, which are known by where their code lies. If the kernel does not say, the script does not count.
`finish()` and the constructors need no such look, since they keep the job's turn. The tests are `test_nor_is_a_thread_overlooked...` and `test_nor_a_signal_handler...` in `python.test_counters`.
The rule for NumPy's workers was tried by hand with OpenBLAS 0.3.21, and in its native form only with a stand-in.

**What that cost.** A wrong script with any other signal handler or thread hangs in place of `misuse`. So it does over UCX, which has a thread. The old bug was worse: it failed right programs.
The look is made once in 50 ms of standing still.

**Attempt to break it.** Handlers that call `finish()` during `exchange` or `stream` worked. One that calls `exchange` during `finish()` gets `misuse`, rightly, since `finish()` keeps the turn. Two faults were found and mended.
The look was Python code that caught `OSError`, so it could swallow a handler's `TimeoutError` and wait on. It is now native (`test_a_wait_swallows_no_exception...`). And `import readline` or `faulthandler.register`
made a real deadlock hang (`test_a_deadlock_is_found_despite...`). A handler in Python to which those two pass the signal on still counts. One in C can't be seen, but nor may it call Relay.

**Attempt to break it.** This was the third. Calls from timers, a chain of short threads, handlers of SIGALRM and SIGINT, and a generator all work. Deadlocks are found after a thread pool, after asyncio and with a pause limit.
It confirmed the cost: a deadlocked script with an ordinary Python handler of SIGTERM hangs, where 65b7d43 gave `misuse`.
