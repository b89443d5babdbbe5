# Bug 113: a link was taken for deaf on retries that had failed before its peer was last heard

**Found by** a developer, while mending bug 112.

**How it showed.** At a timeout of 10 s, four cuts of 4 to 6 s failed the epoch as `broken_link`, 24 s after the last had healed, in 4 runs of 15.

**Cause.** Both ends were backing off. A retry of one end arrived, and acknowledged nothing new. That began the other's wait afresh, with
the cuts forgotten, but its kernel kept the count of retries, and the next was 26 s off. The wait ran out without a packet having been sent.

**Fix.** If the count outlives a packet from the peer, three more retries must fail, as after a cut. The same cuts then only delayed in 16 runs of 16.

**Test.** `Watched.RetriesFromBeforeThePeerWasLastHeardDoNotCount`, which fails without the fix.

**Cost.** A link that goes deaf in just that state is told after those three retries.

**Attempt to break it.** All ten runs of repeated cuts were done, three of them beside a stopped agent, and so were two
single cuts. Each case was run once.
