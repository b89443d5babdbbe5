# Bug 1065: trickles kept a job from getting relief

Found by an independent check of the containers. Three of 32 processes appended to lists while the rest waited in `all_reduce`, and took 102 s where 5 would do.

**Cause.** Relief needs a roll call that finds all standing still. Each process at its allowance took 1 MiB more every 2 s, by a clock of its own, so something always moved.

**Fix.** After two such trickles, the next come at multiples of 8 s on the wall clock, at the same rate. That job takes 14 to 17 s. To align trickles of 2 s was tried first, and failed: items went on moving for most of that time.
Hosts whose clocks differ by seconds gain less. The cost is that senders who depend on the trickle move in larger, rarer steps.

The test is `Allowance.TricklesLeaveTheJobStillForARollCallAndKeepTheirRate`.
