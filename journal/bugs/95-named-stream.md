# Bug 95: a `break` out of a Python stream that had a name hung the next call

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** With `stream = conveyor.stream(...)`, a `break` in one process left all waiting, where `misuse` is promised.

**Cause.** The epoch was given up when its generator was dropped, and the name kept that alive.

**Fix.** Each `for` over a stream gets an iterator of its own, and dropping that gives the epoch up at the next call of Relay. Reading on before that call
takes it back; after it, that raises `MisuseError`.

**Tests.** `python.test_failures`: `test_leaving_a_stream_that_has_a_name_fails_the_job_too`. `python.test_conveyor`: `test_a_stream_may_be_read_in_steps`.

**Cost.** To tell a `for` from `iter()`, a stream looks at its caller's bytecode. If it does not know what it finds, it takes it for `iter()`.

**Wrappers.** A `break` out of a loop over a wrapper, such as `enumerate(stream)`, shows nothing if the stream or the wrapper has a name. Giving up when the wrapper is dropped
stopped programs that were right: see below. So the job fails as `misuse` once the script waits in another call that can't end, by the second fix of [bug 56](56-extra-container.md). That takes about 5 s,
and since [bug 171](171-deadlocks-that-are-not-certain.md) it works on several nodes too. `test_leaving_a_wrapped_stream_fails_the_job_once_nobody_can_go_on` shows it.

**Given up for the rest.** A script that waits in a stream or an exchange, and has other threads or a signal handler, is never taken for stuck. A right script whose other thread reads on from the wrapper
a moment later has made the same calls up to that moment, and any limit would fail it, as [bug 170](170-own-loops-give-false-misuse.md) did.
`known_bugs.95-break_out_of_a_wrapped_stream` is expected to fail.

**Attempt to break it.** At first, dropping any iterator gave the epoch up. So `next(iter(stream))` or `islice(stream, 2)`, and then a loop over the rest, failed a job that
had been right. Both work again. It also found the hang with wrappers.

A second attempt found a cost that stays: `next()` of a generator expression over a stream looks like a loop that was left, so another call of Relay before reading on fails the job.

In a third, a stream whose batches came two timeouts late was not taken for stuck. By reading, one whose items were late on the network could be: see [bug 168](168-cuts-give-false-misuse.md).

**A further attempt to break it.** The case of 3bbd24f no longer hangs, and a stream whose batches come late ends well. A stream beside a C library's thread could get the false `misuse` of bug 170, which is fixed.

**An attempt on the look for threads.** Python 3.11 counts a foreign thread for ever once it has used `threading`, as by logging. After that, a script with one thread hung where it had been told of the deadlock.
Such threads now count only while the kernel lists them (`test_so_it_does_after_a_foreign_thread_has_come_and_gone`).
