# Bug 312: a Python stream that had raised ended as if it were done

**Found by** a tester of the clients, at b42480d.

**How it showed.** A script caught Ctrl-C from a stream and looped over it again. That loop ended at once, with 20,000 of 30,000 items and no error.

**Cause.** A generator that has raised only says that it is over.

**Fix.** The stream remembers. Later reads raise `JobFailed` again, or `MisuseError` after any other exception. So they do after an early `close()`.

**Test.** `python.test_conveyor`: `test_a_stream_that_has_raised_does_not_end_as_if_done`.

**Cost.** None.

**Attempt to break it.** A second thread that was refused while the first read broke the stream for both. And a `yield from` that was left closed the stream, which then ended as if done. Both are mended; only the second has a test.
