# Bug 66: one slow or paused agent held back the news of a cut

**Found by** the review of commit 149963b that made the first list of bugs.

An agent's own pauses stopped its clocks, and everyone waited for as long as it had doubts.

**Fix.** The kernel knows that it has had no answer since the last data, so a pause now excuses only the silence before that. And an agent that doubts only those that
others have accused is waited for one second, in which it may still hear from them. That second is for splits that heal just as they time out.

**Test.** `sim.cut-beside-a-slow-agent_4`. The simulator no longer allows a second timeout for a single lasting cut, unless the agent that tells was itself paused.
Bug 142 tells what is left of that for several cuts, and for one that heals.

**Cost.** A report has one more field.

**Attempt to break it.** Both scripts pass. With the slow agent needed for the quorum, news came after 5.9 s, where 149963b took 27.5 s. The simulator finds two rare twins at T = 30.
