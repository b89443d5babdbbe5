# Bug 67: a cut counted towards the pause limit

**Found by** the review of commit 149963b that made the first list of bugs.

After a cut, a call that a paused agent's kernel had taken was read as a sign that the agent had had no room for the question, and so the whole cut counted as its pause.

**Fix.** The limit runs from when the question was with the peer's kernel, or a call was waiting there, and afresh after any trouble on the path.

**Tests.** `sim.pause-after-a-cut_4` and `_30`. **Cost.** After a lost packet, the limit strikes later.

**Attempt to break it.** The script passes, as do its three seeds and 600 of its story on a slow network.
