# Bug 362: without `--max-memory`, `relay-kmer` passed its control group's limit by up to 18%

**Found by** a tester of `relay-kmer`, with a stand-in for the group's figures.

**How it showed.** `unitigs` reached 1.18 times the limit before it stopped. The kernel would have killed it, without the message.

**Cause.** No check ran while one large vector was filled or moved. The gate of [bug 53](53-memory-overshoot.md) served only `--max-memory`.

**Fix.** Asking before the allocation won't do here: the processes of a host take the same step together, and each would find room. So if there
is no room for all of them to take that much, the gate touches the new memory 2 MiB at a time, and checks in between. The four large vectors
that are made at their full size go through it whole.

That still reached 1.01 of a limit of 347 MiB, whose reserve two processes can fill in 20 ms. So with less than 64 MiB of room for each, they check every millisecond.
In 18 runs of the tester's script, the worst is now 0.96. No real control group was tried.

**Test.** `kmer.faults.ControlGroup`.

**Cost.** One more look at the figures in each check, and one for each allocation of several MiB. Near the limit there are more, and a run may be refused
for memory that it had reserved and would not have filled, such as the rest of a slab of 8 MiB. A run of 244 MiB passed under a limit of 268.

**Attempt to break it.** In about 140 runs with limits above 100 MiB the worst peak was 1.01 of the limit. Below that it saw up to 1.36, which could not be told from the lag of the stand-in for a control group.
Touching whole slabs costs up to 8 MiB a process, so 32 processes that need 155 MiB are now refused at a limit of 256 MiB. That stays: it is a clear error, and a job that passes its limit is killed.
