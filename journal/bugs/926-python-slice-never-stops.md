# Bug 926: Python's add never ended a slice after a failure

**Fixed.** An independent check of the clients found it. After one crash, the survivors made their whole slices with no sign of life, so the pause limit named them too, and the commit was gone.

The phase's thread had ended, but `SliceFeed::give` went on taking batches. Now every wait of Python's raises what ended the phase, so `add` raises `JobFailed`.
The phase's thread ends the slice as soon as it knows of the failure, whether or not updates come. C++ waits 2 s, to spare short slices an exception; in Python every `add` may raise that one anyway.

The test is `test_add_ends_its_slice_after_a_failure` in `tests/python/troubles_test.py`.
