# Bug 2472: one slow link stops a job, which neither goes on nor fails

**Found by** a model that tested links that heal.

**How it showed.** With one link of 48 at 250 kbit/s, no epoch ended. The hosts opened 340 to 690 connections a second.

**Cause.** The link's queue held acknowledgements up for longer than a stall. Both ends of each link then called, directly and through thirds, and those calls filled the queue.

**Fix.** [A budget for calls, and a search that is no faster than the host's answers](../2470-one-budget-and-one-search.md). A connection whose data got through late gets longer. That entry has the cost.

**Test.** `StallDetector.TakesAConnectionWhoseDataGotThroughLateForSlow` and `OneHost.AHostThatAnswersSlowlyIsSeldomCalledThroughThirds`.
