# Bug 73: a one-way cut was told late

**Found by** the review of commit 149963b that made the first list of bugs.

**Causes.** A peer that hears nothing repeats its data, and Linux records each repeat as an acknowledgement, so the peer seemed to answer. And an agent that wanted to vouch for an accused one waited for keepalive.

**Fix.** Repeats are found by the count of data packets, and are no answer. The accused is sent something to acknowledge. At the default timeout the news came after 29.2 s, in place of 35.7 s.

**Test.** `sim.timeout_30` covers the vouching. `MeshOnLoopback.ADeafPeerThatRepeatsItselfDoesNotAnswer` covers the repeats. **Cost.** One more system call for each look at a peer.

**What is left.** A deaf data link is told after 13 s at a timeout of 2 s, because six slowing retries must fail, and TCP takes that long over them.
`known_bugs.73-deaf_link_told_late` shows it.

**A try that was undone.** From Linux 6.15 a silent link retries each second ([bug 64](64-cuts-taken-for-a-deaf-link.md)), and to judge on six of those told of it after 7.2 s.
But all six can fall into one spell of congestion: three hosts of four processes at 1 Mbit/s, which had always gone on, got `broken_link` in 2 runs of 2.
That is worse than late news. So hurried retries now get as long as six slowing ones would take (`Watched.HurriedRetriesGetAsLongAsSlowingOnes`), and that job goes on again.

**Attempt to break it.** The one-way cut is told after 29.3 s. The quicker verdict failed a congested job, and was undone.

**Two runs that look alike.** At a timeout of 2 s, a link must be told after 6 s, and a few tries fit into that. In one run it is deaf. In another, others' traffic takes just those tries, and the next passes.
Until then no end sees a difference, so to be on time in the first is to fail the second. Only the job's own congestion [can be seen](163-congestion-breaks-a-link.md).

**Fixed later.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md), so a deaf one is replaced after about 2 s, and there is nothing to tell. The test is `cluster.cuts.DeafLink`.
