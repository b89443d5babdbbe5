# Bug 2003: an interface that was down passed for a network of small packets

**Found by** the outside check, with a host's interface down for 1.5 s while a conveyor was made.

**How it showed.** The job was aborted, with its commits in memory, since its bound was "too small for a network whose packets hold only 36 bytes".

**Cause.** A socket that sends while its interface is down gets a stand-in route with an MTU of 68, and the kernel shrinks its packets to match. The conveyor took that for the path's.

**Fix.** `Socket::full_packet_bytes()` goes by what the socket first advertised while its route has that MTU. If the path's packets are really smaller, the gateway finds out at its next look.
To ignore packets of 48 bytes or less would not have done: with `net.ipv4.tcp_min_snd_mss` at 536, the kernel says 524.

**Test.** `TcpSocket.AnInterfaceThatIsDownIsNoNetworkOfSmallPackets` takes a real interface down.
