# Bug 1129: a graph of barcodes took far more memory than the manual said

**Fixed, but for k above 32 and for one crowded minimizer among many processes.** A sweep of `unitigs` at small limits found it. 360,569 k-mers in 238,546 unitigs stopped with "too little memory" on 3 processes of 52 to 64 MiB.
Graphs of long unitigs kept to the stated 80 bytes for each k-mer.

The heap that the count had freed stayed resident, the unitigs were held three times while they were numbered, and the text grew by doubling. Those are mended, and an edge takes 16 bytes in place of 32.

| Peak of one process, in MiB | Before | After |
|---|---|---|
| On 1 process | 128 | 80 |
| On 3 | 62 | 47 |
| On 3, with `--clean` to GFA | 77 | 51 |

That graph then fitted in 52 MiB, but still took more than 80 bytes for each k-mer, since each unitig was kept as text, also in the commit and its two copies.

The heap is given back only under `--max-memory`. In every run, it let a graph fit in 90% of its unlimited peak, where `kmer.faults.ControlGroup` expects a refusal, and its cost in speed was not measured.

The test of the savings is `test_a_graph_of_barcodes_in_which_few_kmers_join` in `tests/kmer/skew_test.py`.

**An attempt at the rest, which was undone.** The case has 867,266 k-mers in 584,225 unitigs, and so 117 MiB. The fragments were freed before the unitigs were assembled, which left the peak at 177 MiB.
With the commit's lists sized exactly too, and the heap given back around the commit, it was 163 MiB, and the case still failed at 117 and at 150.
The peak is 118 MiB by the end of the compaction. After the commit 68 MiB stay, and the output adds its whole text of 50 MiB to those and the edges.
To fit would take unitigs of two bits a base, and an output that is written in pieces.

**The fix** does both, and more.

- A segment is a record of two bits a base, in memory, on its way and in the commit. A unitig of one 31-mer takes 18 bytes in place of 47, and 10 in the commit. Records lie in blocks, which are freed as they are sent or filtered.
- Segments that have no partner skip the list contraction, which took about 100 bytes for each.
- If memory is short, the ends visit their junctions in rounds, and the edges and the text are made in rounds. The numbers are the same for any count of rounds.
- With only those, 12 processes still failed on barcodes, since a few minimizers have most k-mers. A bucket that its process has no room to glue is now spread over all, k-mer by k-mer.

Each output below was the same as before, byte for byte. The peaks are of one process, with no limit before and with the stated need as the limit after. The machine was busy.

| Input | K-mers | Unitigs | Stated need, MiB | Before | After |
|---|---|---|---|---|---|
| 600,000 barcodes | 867,257 | 584,222 | 117 | 227 | 67 |
| 4 million barcodes, `--clean` | 5,771,160 | 3,820,599 | 491 | 1,200 | 304 |
| Random 31-mers, `--clean` | 5,000,000 | 5,000,000 | 432 | 1,000 | 257 |
| Random 63-mers | 3,000,000 | 3,000,000 | 279 | 958 | 211 |
| A genome at k = 12 | 5,155,786 | 4,956,268 | 444 | 1,400 | 239 |
| A tip at every base, `--clean` | 1,999,930 | 1,999,920 | 203 | 477 | 138 |
| A genome at k = 31 | 7,999,970 | 1 | 661 | 210 | 155 |

On three nodes, with the commit's copies, 15 million lone 31-mers took 362 MiB of the stated 432 in each process. With whole vectors in place of the blocks they took 455.

**Cost.** Checkpoints of `relay-kmer` hold the new records, which their recipe's hash tells. Old ones still open, and an earlier release takes a new one for that of other reads.
The rounds take time: the 4 million barcodes took 73 s within the limit, and 52 s before without one. The genome took 3.4 s and 3.2 s.

**A check of the fix** found that spread k-mers which lie in paths, as around a constant linker, took about 95 bytes each. One run on one process failed that had passed before.
The k-mers stayed in memory throughout the compaction, the list contraction kept each segment's reaches beside its place, and a large bucket was held twice as it grew.
With those mended, that run takes 268 MiB of 384, and the check's two others fit in their stated need.

The check also saw a graph that did not fit pass `--max-memory` by 14% before its error. A vector that was made at its full size was admitted for half, and beside the smaller segments that showed.
It is now admitted whole: `test_so_does_a_vector_that_is_made_at_its_full_size` in `tests/kmer/reuse_test.py`.

**What is left.** A bucket is spread only after the count. Until then one process holds its k-mers, at 16 bytes each, unless even their runs were too many for it.
So 4.2 million k-mers of one minimizer fit the stated need on 3 processes, but not on 8. To send them off while they are counted has not been tried.

A checkpoint of an earlier release is restored as text, with its copies, before it can be packed. One of 3 million lone 31-mers opened on three nodes at 330 MiB, where 127 are stated. It stays intact if it does not fit. No fix has been tried.

A 127-mer that joins no other is 32 bytes of pure information, so it and three copies in a commit can't fit in 80. Lone 127-mers miss the stated need even on one node, and lone 63-mers on three.
`known_bugs.1129-short_unitigs_need_more_memory` shows that. The tests of the rest are in `tests/kmer/short_unitigs_test.py`.
