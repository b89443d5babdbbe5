# Bug 24: `peek_batch()` freed the batch that `pull_batch()` had lent

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A loop that pulled a batch, peeked at the next and then read the first found other items in it, with `done`.

**Cause.** To find the next piece of buffer, a peek gave up the last one, as a pull does.

**Fix.** A peek never gives up a piece. Once one is used up, the peek is empty until the next pull or `advance`. That
also keeps the bytes of a `ByteConveyor`'s `pull()`, and an earlier peek's view. Showing the next piece as well
would need links that release out of order, and a second buffer for widening.

**Tests.** `cluster.Spans.StayOnLoanThroughAPeek`. `AllComeToALoopThatPeeksFirst` guards the new rule.

**Cost.** A loop that pulls only after a peek takes one batch a turn, unless it calls `pull_batch(0)` first, as a gather does.
So does one that peeks after each `pull_batch()`. A peek and a pull of a batch each store one flag, and so does `advance`.

**Attempt to break it.** A peek could be empty where the next `pull_batch()` returned items, so a loop that worked on the peek and then discarded it skipped
three quarters of them, with `done`. Now a `pull_batch()` straight after an empty peek returns nothing, and only moves on. That also covers an item that arrives between
the two calls. `cluster.Spans.APeekShowsWhatThePullOfABatchReturns` shows it.
