# Bug 432: UCX aborted a process that was short of descriptors (partly open)

**Found by** a tester of the clients.

**How it showed.** Over UCX, with a few values of `ulimit -n`, making a conveyor ended in SIGABRT and not in an error. The others named that process lost.

**Cause.** UCX 1.13 asserts in two places if it gets no descriptor while it starts.

**Fix.** Relay first makes sure of twelve spare ones, which is what the TCP transport takes on one port. With several ports UCX needs more, and RDMA was not run.
That transport, which only test builds have, also needs one or two for each link. Without those it still gives `broken_link`, or aborts.

**Test.** `fabric.UcxDeathTest.TooFewDescriptorsAbortNobody`.

**Cost.** 24 system calls for each conveyor over UCX.

**Attempt to break it.** No limit from 18 to 38 gave an abort on one port. With two ports, two limits still did: see the README's known issues.
