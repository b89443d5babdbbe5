# Bug 79: the memory bound was passed with tiny packets

**How it showed.** A process used 122% of its bound at an MTU of 256, and up to 173% at 128.

**Cause.** The kernel spends about as much on a small packet as on one of 1,500 bytes, and credit was counted for the latter.

**Fix.** A gateway looks at its connections as it is made, and counts each smaller packet as one of 1,500 bytes. It then grants
less, and leaves less unacknowledged. The two ends need not agree on that. At an MTU of 128 the same job now uses under 40%.

**Test.** `cluster.small_packets.SmallPackets`, which failed three times of three without the fix.

**Cost.** Nothing at an MTU of 1,500 or more over IPv4. Below that, credit shrinks with the packets: by about 1% over IPv6, and to under half at 576.
Throughput there was not measured.

**What is left.** If not even one block for each link fits, the conveyor runs with that one, and `memory_bound_bytes` says by how much the
bound that was asked for may be passed. Twelve processes on as many nodes get there at an MTU of 128, and not at 256. An MTU that falls after
the conveyor was made is not followed.
