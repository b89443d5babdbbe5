# Bug 432: UCX aborted a process that was short of descriptors

**Found by** a tester of the clients.

**How it showed.** Over UCX, with a few values of `ulimit -n`, making a conveyor ended in SIGABRT and not in an error. The others named that process lost.

**Cause.** UCX 1.13 asserts in several places if it gets no descriptor.

**Fix.** Relay first makes sure of 64 spare ones. The TCP transport takes twelve on one port, and about two for each further port. What RDMA takes is not known.
That transport, which only test builds have, also takes one or two for each link, so with dozens of links it can still run out.

**Test.** `fabric.UcxDeathTest.TooFewDescriptorsAbortNobody`.

**Cost.** 128 system calls for each conveyor over UCX, and a process with fewer spare descriptors than that 64 is refused one.

**Attempt to break it.** At first Relay made sure of twelve. No limit then gave an abort on one port, but two did with two ports.

A second tester found no abort at 16 limits. A job of two nodes now needs a `ulimit -n` of 82, where 32 did.
