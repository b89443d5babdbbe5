# Bug 258: plain FASTA that was cut short passes for whole

**Found by** the comparison of the documents with the brief: row D15 of [the list of promises](../verification/list-of-promises.md).

**How it shows.** `head -c 10000 reads.fa` is counted, with exit code 0. So is plain FASTQ that was cut after a record. A cut within a record of
FASTQ, or anywhere in a gzip member, is an error.

**Given up.** FASTA has no length and no end mark. The front of a FASTA file is, byte for byte, the whole file of a user with fewer or shorter
reads, and that one must be counted. A missing last line end is no evidence, since many programs and editors write sound files so,
and a cut can fall just after one. An index beside the file is none either, as it may be of an earlier version.
`known_bugs.258-cut_plain_fasta` shows it.

**Looked at again,** when SAM came to need its last newline ([bug 922](922-sam-cut-in-tags.md)). SAM's definition demands that, and FASTA has none. These two runs read the same bytes:

    printf '>a\nACGTAC' | relay-kmer count -k 5 -                    # whole
    printf '>a\nACGTACGT\n' | head -c 9 | relay-kmer count -k 5 -    # cut

So do these, which end in a newline. Refusing FASTA without one would thus cost sound files, and still leave the bug:

    printf '@a\nACGTA\n+\nIIIII\n' | relay-kmer count -k 5 -
    printf '@a\nACGTA\n+\nIIIII\n@b\nCCCCC\n+\nIIIII\n' | head -n 4 | relay-kmer count -k 5 -

**Now [a limit](../../docs/limits.md#what-relay-cant-know), and no bug.** A file that was cut is another, valid file. Its case was `tests/known_bugs/kmer/cut_plain_fasta.sh`, last at commit 08f545a7.
