# Bug 700: a flush of another thread's handle lost updates

**Fixed.** Four threads had a `ThreadHandle` each, and one flushed all four now and then. Of 30 runs, one was `done` with
1,199,152 of 1,200,000 updates, and 13 crashed or failed with a corrupt heap.

An update checked which thread called, but `flush()` did not. It emptied the batch while its owner added to it.

`flush()` now makes the same check, and the phase fails as `misuse`: 30 runs of 30. The path of an update is unchanged.
Any thread may still destroy a handle, since a pool's thread-local handles are usually destroyed by the thread that waited for it.
A batch that one thread may empty while another fills it was considered, but needs atomics in each update and a list of handles for `finish()`.

The tests are `ThreadHandles.AFlushByAnotherThreadFailsThePhase` and `ThreadHandles.AnotherThreadMayDestroyOne`.
