# Bug 434: Python's `stream` sent altered values from a list of views

**Mended** since this was written, by [Python's rules for arguments](../97-python-takes-rules-not-guesses.md).

**Found by** a tester of the clients.

**How it showed.** A script split an array's `local` in four, streamed the list, and added to the array in the loop's body. The later batches had the body's additions, and the epoch was `done`.

**Cause.** The fix of bug 23 copied a view of counters only when its batch's turn came.

**Fix.** The views in a list or tuple of batches are copied as `stream` is called, each once. Other iterables can't be read ahead: a generator may reuse its arrays, or depend on the body.
Their batches are read as they are when they are fetched, and the page now says so.

**Test.** `python`: `test_so_it_does_with_a_list_of_views`.

**Cost.** Memory for all those views at once, and not for one at a time.

**Attempt to break it.** Eight other shapes of batch were right. A `memoryview` of counters, or a list of rows, inside a list of batches is still read when its turn comes, as from a generator; the page says so.
A batch that is itself a view of two rows was too, and is now copied, with no test.

**Left to try.** To unwrap those two first, and to copy them too. `known_bugs.434-stream_of_memoryviews` shows the first.
