# Bug 234: a port that passes only the handshake has nobody named

**Found by** someone attacking the fix of bug 72.

**How it shows.** Packets of over 100 bytes from one process's port are dropped. Calls to it pass the handshake and are accepted, but the link's first frame is lost.
The job got `broken_link` every 13.5 s at a timeout of 4 s, and nobody was named in four generations.

**Cause.** The callee's end goes deaf with only small packets waiting, if the job sends no large ones. A link that goes deaf again counts against a host only if a large one waits ([bug 72](72-only-small-packets.md)),
and the clocks of a call ([bug 183](183-turned-away-for-ever.md)) stop at the end of the handshake.

**A try that failed.** To count only an answer to the call that is not acknowledged changed nothing, since that answer is small enough to pass.

**A try that was undone** (8978b64). A link counted as silent while nothing that it sent after the call had been acknowledged. That named the right host, unless another process there got a large packet through.
But a tester then had a healthy host named, in 3 runs of 3: an idle connection went deaf before its first epoch in two generations, while another carried large packets the other way. A wrong name is worse than this failure.

**Fix.** Sizes no longer matter: see the end of [bug 72](72-only-small-packets.md). So an idle connection that goes deaf twice, with no progress in between, does cost one of its hosts, but only if the job can spare it.

**Test.** `cluster.cuts.FaultFromTheStart.test_a_port_that_passes_only_the_handshake`.
