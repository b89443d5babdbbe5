# What relay-kmer reads as meant, and what it refuses

## The problem

A trial as a new user found runs that ended with 0 and a wrong or useless result. No count was wrong by the
program's own rules. The rules were not what the user meant.

| Use | What came out | Now |
|---|---|---|
| RNA, with U | Nearly no k-mers | U is T. Its two bits were already those of T, so only the test for a base changed. |
| R1 in place of R2 | Every count doubled | Refused |
| `unitigs` of an assembly | An empty graph | Refused, unless `--min-count` is given |
| `--dump x.gz`, `--dump x.kff`, `--histo -` | Plain text, and a file called `-` | Gzip, a refusal, and standard output |
| A unitig of 32 bases at 15x, in Bandage 0.9.0 | Depth 0.9375, which is KC / LN | 15, from `DP` |
| `--clean` on alleles at 40x and 39x | One allele | Both |

Warnings were not an option: a pipeline reads the exit code.

## The ratio of --clean

A branch goes only if its mean count is at most R times its rival's. Both inputs have reads of 150 bases at 30x, with
one base in 200 redrawn, and k = 31. The haploid one is `scripts/simulate-reads 500000`. The diploid one is two random
haplotypes of 200,000 bases at 15x each, which differ at every 500th base.

| R | Haploid: unitigs | Haploid: N50 | Diploid: sites of 400 with both alleles |
|---|---|---|---|
| 0.1 | 567 | 6,158 | 400 |
| 0.2 | 100 | 371,870 | 399 |
| **0.25** | 97 | 499,970 | 399 |
| 0.33 | 97 | 499,970 | 395 |
| 0.5 | 97 | 499,970 | 366 |
| 1, the old rule | 97 | 499,970 | 3 |

0.25 is the lowest of these that cleans as well as the old rule. At lower coverage an error that was seen twice is more
than a quarter of its rival, and stays; that was not measured. An absolute count that always stays was not tried, since
errors grow with the depth. Tips follow the ratio too: a well-covered dead end is a sequence's real end.

## When the default --min-count stops

The run stops if the k-mers seen once are over half of all occurrences. Their share of the distinct k-mers was the other
candidate, but good reads look like an assembly by that:

| Input | k | Seen once, of the distinct | Of all occurrences |
|---|---|---|---|
| The haploid reads above | 31 | 71% | 11% |
| | 63 | 78% | 21% |
| Illumina reads of bee viruses (SRR059298) | 31 | 83% | 20% |
| | 63 | 89% | 44% |

A limit of 90% would let an assembly pass once a tenth of it is repeats. At a half, thin or noisy reads stop too, which
costs their user one flag. An assembly that is mostly exact repeats, or many genomes of one species, has the spectrum of
a set of reads. The lengths of the records were at first left out, since long reads are longer than many contigs.

[The independent check](verification/kmer-refusals.md) then got 3,638 bytes of graph, and exit code 0, from an assembly of
50,000 bases that was 60% repeats. So a mean record of over 30,000 bases now stops the default too. That can only add refusals, which
cost one flag. The number was chosen to lie above usual long reads, and was not measured.

[A later check](verification/third-attack.md) lost 97% of a repetitive assembly in short contigs. So the limit of 90% of the distinct k-mers
now holds as well. It needs no guess at what the input is: the default never drops nearly all of a graph.
The limit on lengths is now [any record of over 600 bases](bugs/722-assemblies-pass-for-reads.md).

The default k follows the same rule: reads of 22 bases gave empty files and exit code 0, and now stop unless `-k` is given.

## A file that is given twice

Comparing inodes misses a copy, and a second mount that numbers files anew. Every input is already digested in full
before the count, so the rule compares sizes and digests, at no further reading. Files without records are exempt, since
all empty gzip files may be alike.

The first version had no way round, and told the user to join the files. That was wrong: the soak names one file hundreds
of times, to make a long run without a large disk. Hence `--allow-repeats`.

Equal bytes missed `reads.fq` beside `reads.fq.gz`, and even two runs of `gzip`, which stores a name and a time. Unpacking every input
for a digest would cost every run a pass. The first 4 KiB alone would refuse assemblies that begin with the same header and Ns. So
the first 4 KiB of text pick the suspects, and only those are unpacked in full, each by one process.

## A checkpoint from before U was counted

Its recipe is a hash of the same reads, so it restored a graph without the k-mers with U: an empty one, for pure RNA. A new recipe
would have refused old checkpoints of DNA too. A mark in new checkpoints would save a pass, but needs two ways to open one.
Instead, a job that takes a graph from a directory parses the reads once, and their number of k-mers must be the sum of the stored spectrum.
U only adds k-mers, so equal numbers mean equal graphs. Later attempts of that job don't parse again.
On 65 MB of plain FASTA and 4 busy cores, a restore took 0.09 to 0.12 s (three runs), against 0.04 s before (two) and 0.58 s to build the graph (one).

## Gzip

One writer that compresses would hold up all others. So each process compresses its own text into whole gzip members,
which travel and mix as the lines did. A dump's member must fit one item of 8,000 bytes. On 16 MiB of the haploid
dump, with zlib from Python, one run each on a busy machine:

| Level | Text in a member | Size | MB/s of one core |
|---|---|---|---|
| **1** | **7,900 bytes** | 21.3% | 47 |
| 6 | 7,900 bytes | 18.0% | 18 |
| 1 | All | 20.4% | 75 |
| 6 | All | 17.2% | 10 |
| Huffman codes only | 7,900 bytes | 32.1% | 69 |

Small members cost 4% in size, and need no buffer for each sender at rank 0. Huffman codes alone looked right for random
bases, but are half as large again. The packed bytes depend on the number of processes; a graph's text does not.

No output could replace a compressed file, lest it be reads. That would have refused every second run with `--dump x.gz`,
so an output named `.gz` now looks inside.

## Standard output

Printing as the counts come would repeat lines after a loss, since an attempt is made again. Rank 0 therefore collects the
output in a temporary file, and prints it last. Before it does, all processes note that it may, and pass a barrier. After a loss:

- If a survivor knows that all was printed, nothing is printed again.
- If the printer survives and has not begun, the next attempt prints.
- Otherwise nobody knows how much went out, and the job fails and says so.

At first the others took that note while rank 0 was still publishing the files, so `--kill 0@publishing` failed a job that
had printed nothing. One more barrier now comes before the note.

## Names of other formats

A list of allowed endings would refuse `sample.k31` and `reads.histo`, so there is a list of the endings of known formats.
`.tsv` and `.csv` are on it. Writing tabs or commas would have been easy, but would have changed silently what an existing script reads.

## Two limits that are no bugs

A cut plain FASTA file, and BGZF of `bcl2fastq` that was cut after a block, have the very bytes of another whole file
([258](bugs/258-cut-plain-fasta.md), [25](bugs/25-truncated-bgzf.md)). The manual says so, and the check for BGZF's end block stays.
