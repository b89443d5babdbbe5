# What do the last changes gain on real machines?

## The questions, written before the runs

1. Were idle probes and the tree's third level what made an empty epoch take 203 ms on 500 machines? One machine has no tunnels, and no host that stalls.
2. Do the new rule for dealing slices again and parity for smaller parts bring a resumable phase there within 1.2 times a plain one, and a kill within 1.35?
3. Is the final count on 256 capped machines over twice as fast as 08f545a7, in three runs in turn? What do faults at its peak cost, and do 4 million appends now fit?
4. Does the full size of 80 million updates still verify, and how long does it take?
