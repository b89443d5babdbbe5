# A check of passes, KFF, disjoint sets, merged updates and restores

A model that had written none of the code checked commit d2ceb838, a trial merge, from the documents alone. It used four cores of one
shared machine. No run gave a wrong count, lost committed data, crashed or hung. One kind of run stopped for want of memory after a kill.

| What was sent | Compared with | What came back |
|---|---|---|
| 117 runs of `relay-kmer count` on 1 to 4 processes with `--max-memory` from 44 to 64 MiB, 78 with a kill. They had 20 to 60 million bases of deep, shallow or repetitive reads, 14 values of k from 12 to 127, and one strand or both. 106 took 2 to 20 passes. | A digest of all lines of KMC's dump | 113 were equal. Three were bug 740. One without a kill refused 44 MiB, which is below the documented least. |
| 99 runs to KFF on 16 to 33 processes, 66 with a kill while reading, counting, writing or publishing. | The same, through `kmc_tools` | All were equal. |
| 121 jobs of `DisjointSets` with up to 1.2 million members, in chains, stars and random graphs. 80 had a `State`. | A serial union-find, member by member | All were equal. |
| 121 jobs of resumable phases on three types of hash map, beside a map with erasures. | A serial replay, key by key | All were equal. |
| 14 containers with `Add`, `Min`, `Max`, `Assign`, sets, erasures, `Initial` and `Combining`, keys of 2 to 16 bytes and values of 1 to 8. Two processes sent each 9 million updates in each of three plain epochs, while the third waited there. | A serial replay | All were equal. Where it was sampled, the backlog was at most 12 MiB, but 186 MiB with `Erasable`, which is not merged. |
| 80 jobs in which three threads misused containers in eight ways, and 10 with a proper lock. | The number sent | 74 failed with `misuse`. The 10 were right, and so were 6 that mixed handles with direct calls. |
| `unitigs` at its default on eight assemblies, each in five formats. | Their sets of k-mers | Six were refused, and one that had everything twice was whole. Three genes of 500 bases lost one's variant, 31 of 501 k-mers: by the documented rule they pass for reads. |

The 242 jobs of sets and maps had four or five launchers on one host. They got 361 kills and 137 notices to drain, some aimed at a restore, and some had `--restart`.
41 of them ended before any fault took effect. A launcher that got its notice as the job ended exited with 143.

## Bug 740, still open: a kill can make a small `--max-memory` too small

`relay run -n 4 relay-kmer count -k 65 --max-memory 56M --dump FILE --kill 1@writing` stopped with `too little memory` each time, and so did a kill while counting.
Three or four processes without a kill took at most 44 MiB. The input was 300,000 reads, of which six in seven end in poly-G or a short repeat.
At 72 MiB the run passed, and took up to 59 MiB in place of 43.

The cause seems to be that glibc raises its threshold for `mmap` once the first attempt's large tables are freed. The second attempt's tables then grow in the heap, and leave
resident holes. With `MALLOC_MMAP_THRESHOLD_=1048576`, all 12 runs with a kill passed, in at most 44 MiB. `malloc_trim(0)` at the start of an attempt did not help.

## The change to `tests/kmer/meaning_test.py` in 3becf03f

It is as strict. The limit of nine tenths is still tried on both sides, with 900 and 901 single k-mers. The limit on a record's length is tried at 600 and 601 bases,
now in three places in the file, and still through a checkpoint. The only acceptances that went are of input that the new rule refuses.

## Not checked

Real hosts, cuts, pauses, checkpoint directories, and parts chosen to be large enough for parity.
Two runs at the same moment took over 40 s by the outside clock and under 8 s by their own. The machine's load was very high; the cause was not found.
