# Bug 24: `peek_batch()` freed the batch that `pull_batch()` had lent

**How it showed.** A loop that pulled a batch, peeked at the next and then read the first found other items in it, with `done`.

**Cause.** To find the next piece of buffer, a peek gave up the last one, as a pull does.

**Fix.** A peek never gives up a piece. Once one is used up, the peek is empty until the next pull or `advance`. That
also keeps the bytes of a `ByteConveyor`'s `pull()`, and an earlier peek's view. Showing the next piece as well
would need links that release out of order, and a second buffer for widening.

**Tests.** `cluster.Spans.StayOnLoanThroughAPeek`. `AllComeToALoopThatPeeksFirst` guards the new rule.

**Cost.** A loop that pulls only after a peek takes one batch a turn, unless it calls `pull_batch(0)` first, as a gather does.
