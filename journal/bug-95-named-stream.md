# Bug 95: a `break` out of a Python stream that had a name hung the next call

**How it showed.** With `stream = conveyor.stream(...)`, a `break` in one process left all waiting, where `misuse` is promised.

**Cause.** The epoch was given up when its generator was dropped, and the name kept that alive.

**Fix.** Each loop gets an iterator of its own, and dropping that gives the epoch up. Reading on after that raises `MisuseError`.

**Test.** `python.test_failures`: `test_leaving_a_stream_that_has_a_name_fails_the_job_too`.

**Cost.** A stream can't be read by two loops in turn, unless they share one `iter(stream)`. A program that keeps that iterator, or calls
`next(stream)`, and then stops, can't be told from one that will go on, and the others wait for it.
