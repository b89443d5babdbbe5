# Bug 1035: after a rolling replacement, a program of two stages could evict no host

**Found by** an independent check of the committed state.

**How it showed.** `relay evict` was refused with "the last commit could be lost", until the last stage began.

**Cause.** A process that had come late counted itself unsure until it had restored as many `Checkpoints` as its program had made, used or not.

**Fix.** It is unsure only while it is new. Each store that it has inherited has its own count of losses, which a hand-over starts again if every
heir took its share and just the leavers went.

**Cost.** None.

**Test.** `launcher.test_catching_up`.
