# Bug 79: the memory bound was passed with tiny packets

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A process used 122% of its bound at an MTU of 256, and up to 173% at 128.

**Cause.** The kernel spends about as much on a small packet as on one of 1,500 bytes, and credit was counted for the latter.

**Fix.** A gateway looks at its connections as it is made, and counts each smaller packet as one of 1,500 bytes. It then grants
less, and leaves less unacknowledged. The two ends need not agree on that. At an MTU of 128 the same job now uses under 40%.

**Test.** `cluster.small_packets.SmallPackets`, which failed three times of three without the fix.

**Cost.** Nothing at an MTU of 1,500 or more over IPv4. Below that, credit shrinks with the packets: by about 1% over IPv6, and to under half at 576.
Throughput there was not measured.

**What is left.** An MTU that falls after the conveyor was made is not followed.

**Attempt to break it.** Where not even one block for each link fitted, the limit was raised in silence: to 14 MB from 8 MiB, with
items of 200 KB at an MTU of 576. It is now a `MisuseError` that says how much would do for that process, so such a job needs a
higher limit to start. Only in a job of over 4,096 processes that sets neither limit nor hops, where the default grows anyway,
does `memory_bound_bytes` report the larger bound. `cluster.small_packets.TooSmallPackets` fails without this.

**A further attempt to break it.** An MTU of 576 with large items now gives the error. So do some jobs that ran before
and could fit, which is a cost of the fix: the plan is chosen for packets of 1,448 bytes, and not chosen again. With the
default memory, items of 350,000 bytes are refused on 8 nodes at an MTU of 1,450, and items of 100,000 on 16 nodes at
1,280, though 200,000 runs. There, with items of 8,192, a bound of 1M is refused while 700K runs. With the defaults and
MTUs of 1,280 to 1,460, none of 92 shapes is refused for items of up to 8 KiB, and 1 of 77 at 64 KiB. The error now says
that the bound is too small for the buffers that were chosen. The full remedy, to agree on the smallest packet and plan
with it, was not tried.
