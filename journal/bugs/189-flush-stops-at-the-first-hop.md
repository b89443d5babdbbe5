# Bug 189: `flush()` left items with their sender

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** On two or three hops, items for some targets, such as the sender's own node, stayed until its next `advance`.

**Cause.** Their first hop leads from the sender to itself, and `Engine::flush` served only the first hop.

**Fix.** It goes through all hops. Where the process has sent something to itself, it forwards, in the usual order so that nobody starves, and then whatever
is left of its own, as far as there is room. Like `advance`, it forwards nothing after its vote.

**Test.** `cluster.Progress.FlushedItemsArriveWhileTheirSenderStaysAway`, on two and three hops.

**Cost.** On several hops `flush()` does more, and also sends part-filled blocks of others' items. That was not timed. `push` and `pull` are as they were, and `advance` does the same.

**Attempt to break it.** In 15 jobs on two and three hops, `flush()` was called at random before and after the close, after `done`, with both endings, with lent and peeked batches and around `unpull`. Every item came once and in order, and rank 0's peak memory did not grow. It was not tried in a failed epoch. A burst beyond the link's credit still waits for the sender's next `advance`, as it did on one hop.

**Still open.** What exceeds a link's credit needs a grant, and the sender must be there to take it. `flush()` never waits, and to send without a grant would break the memory bound.
`known_bugs.189-flush_beyond_the_credit` shows it.

**Left to try.** No small fix exists. Let the target be paused while the sender pushes more than its credit, flushes and goes away. `flush()` may not wait for a paused process, and the target has
set no room aside for the rest. So those bytes can leave only after the target wakes, when no thread of the sender is in Relay. Either `push` refuses all that has no credit yet, which ends the
buffering that credit on demand relies on, or a thread of Relay's own drives the links, which puts a lock into `push`, `pull` and `advance`. Neither was built.
