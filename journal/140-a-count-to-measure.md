# A count that is bound by its table

## The problem

The main job adds to a table of 512 KiB, and `--work count` to a table of the benchmark's own. Neither runs `HashMap`, and neither leaves the cache.
With 10 million keys a process, a profile of four processes on a busy Intel machine gave 47% to applying updates, 6% to growth and 19% to making and pushing them. Verification had another 19%.

## The choices

- **The spectrum is that of reads**, not a Zipf law. Half of the distinct k-mers come once. The others come about 13 times, at random moments, and an eighth of all updates fall on repeats.
  Under a Zipf law most updates would hit the cache, and the table's size would not matter. Uniform keys would hide insertions, which are an eighth of the updates here.
- **K-mers are made inside the timed loop**, in about 25 instructions without a branch. Making them beforehand would take 640 MB a process, and reading those would use the bandwidth that is being measured.
- **The map starts empty**, since few programs know their number of k-mers. So growth and page faults are timed.
- **The hot process's keys are found by asking `owner()`**, so the benchmark knows nothing of the hash. Each sender goes through its own list of them in turn, which is 4 million long at 32 processes.
- **Verification is by sums**, as for the other runs: of counts, and of counts times two functions of the key. Sums can't see a key that has two entries, so each entry is also looked up.

It uses nothing that commit bba8e21 lacks, and was built against that and verified. Commit 266894c7 is the benchmark with the old table, and the baseline of [142](142-counts-wait-for-their-segment.md).
