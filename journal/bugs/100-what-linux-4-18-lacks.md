# Bug 100: on Linux 4.18, packet loss went unseen

**Found by** reading the code. Who read it was not recorded.

**Found.** By reading. [Installing](../../docs/installing.md#the-oldest-kernel) says what was read and what was
injected.

**Cause.** `tcpi_bytes_retrans` and `tcpi_dsack_dups` came with 4.19. Without them the lost bytes were always
0, so the congestion window never shrank for loss, and with the headers of 4.18 the file would not compile.

**Fix.** They are read by offset, if the kernel gave that much. Otherwise each retransmission counts as a full
packet. Also, signals are blocked while shared memory is allocated: older kernels undo the whole `fallocate`
for any signal, so a fast timer could have kept it from ending.

**Test.** `TcpLossTest`, on a record that is cut short. The blocking of signals has no test, since new kernels
do not show the difference.

**Cost.** None on later kernels, except that a signal waits for the allocation.

**Attempt to break it.** It was read, and `test_old_kernels` passed three times. No other attack was made.
