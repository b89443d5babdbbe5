# Bug 963: On busy cores, the jam's test may get no large grant

**Found by** one failure of `cluster.jam.PauseWithALargeGrantInSmallPackets` under load. Its output was not kept, so this is the likeliest cause, and not a proven one.

**How it showed.** The test has ten rounds to make a paused target hold over 128 KiB, and fails if it can't. It needed one round in each of 25 runs. At a low priority beside 16 busy loops,
11 of 18 rounds fell short, and one run of three needed eight.

**Cause.** A grant is as large as the backlog that the sender has told. Both processes ran freely before each round, and a starved sender builds no backlog while the target runs.

**Fix.** The first round is as it was. After that the two run only in turn, so each round leaves a backlog for the next. Under the same load, three runs needed at most two rounds. Every limit is unchanged.

**A wrong guess** was that a receiver, preempted with its socket locked, made the sender back off. No sample in 58 rounds showed a back-off.
