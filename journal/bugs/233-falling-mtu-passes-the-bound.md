# Bug 233: a conveyor passes its memory bound if the MTU falls after it is made (open in part)

**Found by** a run for row D17 of [the list of promises](../verification/list-of-promises.md). Who made it was not recorded.

**How it shows.** Four nodes make a conveyor at an MTU of 1,500, with `gso_max_segs` at 1. The MTU falls to 128, and a process is paused with all its grants out. It then holds 140% of its bound.
It held at most 66% with no fall, 73% after a fall to 576, and 68% after one from 9,000 to 1,280.

**Cause.** The kernel spends a fixed amount on each packet. The bound allows for packets of the size that the path has when the conveyor is made, and credit is counted in bytes.

**Fix.** Each link looks at its packets' size once a second, for one more system call, and its gateway scales its credit to the smallest. The test is `cluster.small_packets.SmallPackets`, with a falling MTU.

A process that was paused 0.3 s after the fall still held 134 to 139%. So a gateway also looks at one link that has just brought a frame, ten times a second, and less often on a crowded core. That process now holds 52%.
The tests are `Gateway.GrantsLessSoonAfterPacketsShrinkWithoutBeingExamined` and a case of `SmallPackets` that pauses a process as soon as its earlier grants are used up. That holds 57%, and 109 to 211% without this look.

**No fix is possible** for grants that are out when the MTU falls, if the process is paused before they are used up. When they were made, that run and one with no fall looked alike. For those the kernel must either
hold the packets, and pass the bound, or drop them, which a cap on the socket's buffer would do at the price of G9. To plan for the smallest MTU would shrink every job's credit.

**Test.** `known_bugs.233-falling_mtu_passes_the_bound`, which is expected to fail. In it the MTU falls during the pause, and the process holds 183 to 195%, or 80% after a fall to 576.
