# Bug 2783: Relay's probes, retries and calls fill a slow host's link

**Found by** a model that ran a soak on 256 real machines of 16 processes.

**How it showed.** With one host at 1 Mbit/s, a rack's cut was told after 38 to 44 s, and the regroup stood still until the cap was lifted. A waiting host sent 2,300 segments a second, and the slow one made 50 to 100 calls a second.
Among 1,000 nodes on 500 machines, a waiting machine sent 13,000 segments a second, which took half its core. And 100 hosts with one at 500 kbit/s from the start had no epoch in 60 s.

**Cause and fix.** See [entry 2781](../2781-a-slow-link-among-many-hosts.md).

**Tests.** `cluster.storms.Crowd`, `TcpStream.AHostProbesItsIdleLinks*` and `StallDetector.WaitsWithTheConnectionsBesideIt*`.

**Cost.** On a host with over 128 links, the silence of an idle one is noticed only 2 s after its next use, or within 93 s. Among more than 16 hosts, a packet that is lost twice running is sent again later.
