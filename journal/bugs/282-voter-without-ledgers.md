# Bug 282: in an interim, one process got `done` and another `failed`

**How it showed.** In mixed seeds 2856004891 at 10 s and 2858005684 at 30 s, both signed, a paused host had an epoch done that the others failed, and nobody named it.

**Found by** a developer, in fresh seeds run for bug 211.

**Cause.** An agent that is in an interim only for its applicants ([bug 186](186-second-crash-in-no-list.md)) has no ledger, and reported that no epoch could be done. The least of those reports counts,
so the ruling did not wait for the paused agent. Real processes halt an interim as they enter it, and the simulator's do not, so a real job has probably never met this.

**Fixed.** Such an agent's report sets no bound. If no other has reported, the ruling waits for all that stay.

**Tests.** `Assessment.AnAgentWithOnlyAnApplicantRulesOutNoEpoch` fails with either half of the fix taken out. Of `sim.voter_without_ledgers_*`, only the seed at 30 s still fails without the first half, and neither without the second.

**Cost.** That wait, if every agent that has a member is paused.

**Attempt to break it.** The fix was only read, and nothing was found. No real run was aimed at it.
