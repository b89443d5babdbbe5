# Bug 2600: a process with few descriptors left hangs the job after a regroup

**Found by** a model that tested Relay at its limits.

**How it shows.** A process that has about 6 to 12 descriptors left as it makes its containers after a regroup hangs the whole job.
All wait in a constructor, past the timeout, and the log says nothing of descriptors. With 0 to 5 left the process is lost, as promised. 08f545a7 did not hang.

**Cause.** `recvmsg` of a neighbour's shared memory gets `MSG_CTRUNC`, which breaks the channel. `Switchboard::relieve_shortage` then closed the kept connections and forgot the shortage, "unless it comes back".
It never did, since nobody sends those descriptors again.

**Fix.** A shortage that has broken a channel always counts, so the process is lost.

**Test.** `fault.refusals` refuses the nth descriptor, thread, mapping or allocation of a short job with a regroup, once or from then on. Without the fix, the 43rd descriptor hung the job.
All descriptors and mappings were tried in two ranks, and about 1,500 of their 11,000 allocations. That found only [bug 2782](2782-a-destructor-allocates.md) more. `EVERY=1` tries them all.

**Cost.** A process that could have made do without its kept connections is lost, where it hung.
