# Bug 137: a small crowd kept a slow caller out for good

**Found by** someone attacking the fix of bug 45.

**How it showed.** A local user kept 600 silent calls at one port, each from another loopback address. With a round trip
of 20 ms and a limit of 1,024 descriptors, the job did not start, or made no more conveyors.

**Cause.** The fix of [bug 45](45-silent-crowd.md) gave a caller no least time. With one call from each address the
oldest went, so every caller had the same few milliseconds, and one that needed more went at every try.

**Fix.**
- Over TCP, each caller has its 250 ms again, as long as the kernel's queue is less than half full.
- Beyond that, the one to go is drawn at random from the busiest sources, so that every try has a chance.
- The loopback addresses other than 127.0.0.1 are one source. An IPv6 subnet is not, since the job's hosts may be in it.

**Test.** `ReceptionOnTcp.*`.

**Cost.** A crowd that fills less than half of the kernel's queue delays a call as it did before bug 45 was fixed, by
250 ms for each roomful. Meanwhile the reception looks at the queue every 2 ms.

**Attempt to break it.** The small crowd no longer holds up the start or new conveyors. A large one can still stall them: see bug 45.
