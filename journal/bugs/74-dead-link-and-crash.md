# Bug 74: a dead link whose one end had crashed cost the healthy end too

**Found by** the review of commit 149963b that made the first list of bugs.

Blame weighed an agent by its votes, whether or not it had a process left. One without any now costs nothing, as long as the rest are a quorum.

Test: `Blame.FallsOnTheEndOfADeadLinkThatHasNoProcessLeft`. The fix costs nothing.

**Attempt to break it.** The script passes. 600 seeds of dead links after exits on a slow network pass.
