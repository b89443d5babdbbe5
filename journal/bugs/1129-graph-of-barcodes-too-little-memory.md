# Bug 1129: a graph of barcodes took far more memory than the manual said

**Lessened, and still open.** A sweep of `unitigs` at small limits found it. 360,569 k-mers in 238,546 unitigs stopped with "too little memory" on 3 processes of 52 to 64 MiB.
Graphs of long unitigs kept to the stated 80 bytes for each k-mer.

The heap that the count had freed stayed resident, the unitigs were held three times while they were numbered, and the text grew by doubling. Those are mended, and an edge takes 16 bytes in place of 32.

| Peak of one process, in MiB | Before | After |
|---|---|---|
| On 1 process | 128 | 80 |
| On 3 | 62 | 47 |
| On 3, with `--clean` to GFA | 77 | 51 |

That graph now fits in 52 MiB. It still takes more than 80 bytes for each k-mer, since each unitig is kept as text, also in the commit and its two copies. `known_bugs.1129-short_unitigs_need_more_memory` shows that.

The heap is given back only under `--max-memory`. In every run, it let a graph fit in 90% of its unlimited peak, where `kmer.faults.ControlGroup` expects a refusal, and its cost in speed was not measured.

The test of the savings is `test_a_graph_of_barcodes_in_which_few_kmers_join` in `tests/kmer/skew_test.py`.

**An attempt at the rest, which was undone.** The case has 867,266 k-mers in 584,225 unitigs, and so 117 MiB. The fragments were freed before the unitigs were assembled, which left the peak at 177 MiB.
With the commit's lists sized exactly too, and the heap given back around the commit, it was 163 MiB, and the case still failed at 117 and at 150.
The peak is 118 MiB by the end of the compaction. After the commit 68 MiB stay, and the output adds its whole text of 50 MiB to those and the edges.
To fit would take unitigs of two bits a base, and an output that is written in pieces.
