# Does the half-built data path win on real machines?

## The question, written before the run

The path between nodes is being tuned on one machine, where loopback never loses a packet and 128 processes share a core. Lanes, fewer wake-ups and
links that are paced only under congestion may all win there and lose on a network with queues and delay. One machine can't say.

The smallest cluster that has three hops, lanes and many links a gateway is about 64 machines of 16 processes. We time bba8e21, the new path and raw TCP in
turn, three times, on uniform traffic, and then with a hot target and empty epochs. If the new path is slower than bba8e21 in any of them, it does not become the default as it is.
