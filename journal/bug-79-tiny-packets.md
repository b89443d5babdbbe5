# Bug 79: the memory bound was passed with tiny packets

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
