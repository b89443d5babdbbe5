# Bug 23: Python's `a.add(keys, a.local)` read amounts that were changing

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Counters were wrong after `finish()`.

**Cause.** `add` applies arrivals between its updates, and `local` is no copy.

**Fix.** Keys or amounts that overlap the `local` of any array are copied first, as NumPy's `add.at` does. That
covers another array's too, since a call serves them all.

**Test.** `python.test_counters`: `test_keys_and_amounts_that_are_counters_are_read_as_they_were`.

**Cost.** The copy, and for any other view one comparison of bounds with each array.

**Attempt to break it.** Reversed views, memoryviews, `frombuffer` and views of another dtype were all right, and had been wrong before. So is
`a.add(a.local, n)`, with the counters as keys, which the outside check found by itself.

A second attempt found the same in `stream`, whose loop may add to the counters that it is sending. Its batches are now copied too (`test_a_stream_sends_counters_as_they_were`).
