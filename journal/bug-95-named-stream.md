# Bug 95: a `break` out of a Python stream that had a name hung the next call

**How it showed.** With `stream = conveyor.stream(...)`, a `break` in one process left all waiting, where `misuse` is promised.

**Cause.** The epoch was given up when its generator was dropped, and the name kept that alive.

**Fix.** Each `for` over a stream gets an iterator of its own, and dropping that gives the epoch up at the next call of Relay. Reading on before that call
takes it back; after it, that raises `MisuseError`.

**Tests.** `python.test_failures`: `test_leaving_a_stream_that_has_a_name_fails_the_job_too`. `python.test_conveyor`: `test_a_stream_may_be_read_in_steps`.

**Cost.** To tell a `for` from `iter()`, a stream looks at its caller's bytecode. If it does not know what it finds, it takes it for `iter()`.

**Still open.** A `break` out of a loop over a wrapper, such as `enumerate(stream)`, leaves the others waiting if the stream or the wrapper has a name. Giving up when the wrapper is dropped
was tried, and stopped programs that were right: see below. A wrapper that has a name is not even dropped, so the library sees just what it sees of a program that will go on.
`known_bugs.95-break_out_of_a_wrapped_stream` is expected to fail.

**Attempt to break it.** At first, dropping any iterator gave the epoch up. So `next(iter(stream))` or `islice(stream, 2)`, and then a loop over the rest, failed a job that
had been right. Both work again. It also found the hang that is still open.

A second attempt found a cost that stays: `next()` of a generator expression over a stream looks like a loop that was left, so another call of Relay before reading on fails the job.
