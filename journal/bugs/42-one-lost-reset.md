# Bug 42: one lost reset kept a job from starting

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** A launcher that had called the rendezvous waited for the answer without sending anything, so it
never learnt that the far end had gone.

**Fix.** The call has keepalive until it is answered with a placement. A probe draws a new reset, and the
launcher calls again.

**Test.** `launcher.test_rejoining`, `LostReset`, which needs root.

**Cost.** One probe every 2 s from each launcher that waits.

**Attempt to break it.** A cut of 30 s of a seated launcher or side agent, while the job formed, did no harm.
Nothing was found.
