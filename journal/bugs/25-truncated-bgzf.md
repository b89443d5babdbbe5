# Bug 25: Truncated BGZF passed for whole

**Fixed.** The exemption of `bcl2fastq`, whose history is below, is gone. No rule can tell its cut files from its whole ones, so all BGZF without the end block is refused,
and the message names `bcl2fastq` and `--allow-no-end-block`. That costs its users one flag, with which they vouch for all text inputs of the run.
The test is `test_no_size_of_block_excuses_the_end_block` in `tests/kmer/errors_test.py`.

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Four blocks of ten, as a killed `bgzip` leaves them, gave exit 0.

**Cause.** Every block is a whole gzip member, and nothing looked for the end block.

**Fix.** The inflater reads each member's header. A BGZF block with text must be followed by another BGZF block, but see below. A range
of a split file does not see the header of its first member, so the lead checks that one along with the checksums. A cut
that another BGZF file was appended to leaves no trace, and can't be noticed.

**Test.** `kmer.errors.BadInput`; `kmer.count.Formats` for whole files.

**Sound files without an end block.** The first fix refused the output of Illumina's `bcl2fastq`. In its source
(2.18, `io/GzipCompressor.cpp`) it writes BGZF in blocks of whole records with up to 65,494 bytes of text, and never an
empty block. Its header does not differ from `bgzip`'s. Users meet this in statgen/fastQValidator issue 5, and htslib
softened its warning for such writers in pull request 1323.

So FASTQ may lack the end block, but only on evidence that `bcl2fastq` wrote it (`input/bcl2fastq.cpp`). Its last 32 blocks must
each be whole records with that program's form of header. And one block of the same sequencing run, among the last 1,024,
must end where htslib can't have ended it. htslib puts up to 65,280 bytes into a block, and ends it only when the next record does
not fit. `bcl2fastq` goes up to 65,494, and also ends a block after each batch of up to 16,384 clusters, so there is a
short one at the end of the file and of every batch. After the last block, the next record is taken to be of at most 2 KiB. The blocks are
found by walking back through the file, so the answer is the same for any split. No file of a real sequencer was at hand; the
tests build them after that source.

Of 150 such files, of 1 to 4 batches with reads of 76 to 301 bases, the rule before refused 104 and this one none. Of 130 cuts of
real output of `bgzip` and `samtools` 1.16 with Illumina's headers, it passed only three that had lost nothing but the end block.

**Tries that failed.** Excusing every last block that was over 512 bytes short of 65,280 let the output of a killed
`samtools fastq` pass for whole. It ends its blocks with records, so they are short by up to a read of any length; now the headers
show that the reads are short. Going only by a block of 65,281 to 65,494 bytes refused every small file of `bcl2fastq`, and about four in ten large
ones. The deflate stream was looked at but not tried: `bcl2fastq` sets zlib's `memLevel` to 9, but can be built with a zlib-ng of its own,
so no reader could make its bytes again.

**Cost.** Whole BGZF without the end block and without that evidence is refused, with a message that says how to compress it
again. That goes for all FASTA. Of `bcl2fastq`'s files it goes for about one in 80 of those that have a single batch, by
arithmetic: the last block is within 2 KiB of full, and none is over 65,280. Those blocks are just what a killed `samtools fastq -i` leaves. A wrong count
would be worse than this refusal, so the fix stays.

Going by short blocks has a cost too. Cut BGZF of Illumina reads passes if its writer ends blocks early, as after each batch or each 100 reads, and the rule
before refused that. We know of no such writer, while the rule before refused most files of `bcl2fastq`, which must be read. So this rule stays.

**What no rule could catch.** `bcl2fastq` writes each batch at once. Killed between two, it leaves byte for byte what it leaves when it
finishes with fewer tiles, so no fix is possible but to refuse all its files. The same goes for a cut at the end of a block, and for
cut output of `samtools fastq -i` that was appended to such a file of the same sequencing run.
It also goes for a writer that ends its blocks early. Its first block of 100 reads is, byte for byte, the whole file that `bcl2fastq` writes for a sample with
those 100 reads. And since a sample may have any number of a batch's clusters, any row of blocks of whole records is a whole file with one batch for each block. The header
is the same, and the level of compression is an option, so no sign is left.

**Attempt to break it.** Cut BGZF was refused in 15 of 15 random files, and whole, joined and mixed files were right. A
cut passed if the last range started in the last member; the lead's check mends that.

**A further attempt to break it.** Of 110 random gzip and BGZF files on 2 to 8 processes, all sound ones were right and
all cut ones refused. The split that was missed is refused now.

**A third attempt to break it.** Cuts of real `bgzip` 1.16 output were all refused, and whole files passed. Output of a killed
`samtools fastq` with long reads passed for whole, which led to the rule that went by large blocks. With that, all 290 cuts of both programs' output,
with reads of 250 bases to 90 kb, were refused.

**A further attempt to break it.** No cut of real `samtools` or `bgzip` output passed, nor did tiny files or cuts shared by up to 8 processes. A cut file that is joined to whole output of `bcl2fastq` passed, which the look at the headers has since mended.

**A fifth attempt to break it.** Files built like those of `bcl2fastq`, with UMIs, empty reads or odd names, or joined to gzip or whole BGZF, passed. So did cut output of a writer
that ends a block after each batch: see above. The test of that rule had become less strict. Its files with other headers are refused again in
`kmer.errors.BadInput`, which also has the limits of 32 and 1,024 blocks. Only a short block of Illumina records must now pass where it was refused.
