# Bug 722: assemblies with contigs under 30,000 bases passed for reads

**Fixed,** in the end by having no default. `unitigs` dropped 20% to 88% of the distinct k-mers of 21 assemblies of 30, and exited with 0.
They were repetitive or diploid, or held several genomes. Twenty whole genomes of a virus of 29,900 bases lost 30%.

The old rule guessed from the share of the bases in records of over 30,000. But nothing tells long reads from contigs. Now the default is only for short reads:
if any record has over 600 bases, no k-mer is dropped unless `--min-count` was given. 600 is a merged pair of Illumina reads. Long reads now need the flag, and the error says so.

| Other rule | Why not |
|---|---|
| No default at all | It is the only complete rule, but breaks every command for short reads. |
| No default for FASTA | It breaks short reads in FASTA, and lets contigs in FASTQ or BAM pass. |

Five of the 30 still passed, in which every contig was cut to 500 bases. Such a file could be reads.

The tests are `Assemblies` in `tests/kmer/meaning_test.py`.

**Looked at again.** `test_no_default_drops_the_variant_of_a_short_gene` has three records of 500 bases, one with a changed base. As three genes, the right graph has four unitigs.
As three merged reads of one amplicon, with one error, it has one. The files are the same, so only a command without a default can be right for both.

So `unitigs` now needs `--min-count`, and the rule by length is deleted. A default of 1 would have silently changed every graph of reads.
The cost is that commands without the flag stop, at once and with the two values to choose from.
