# Bug 2864: readers took quadratic time, and `ReadSlices` refused FASTQ with very short lines

**Found by** a model that checked the promises, and by timing inputs at ten times their size.

| How it showed | Cause | Fix |
|---|---|---|
| Small slices over very long FASTQ records did not end in 100 s | Each slice looked four records ahead for its seam | It stops once no record can begin in the slice. The cuts stay the same |
| Two million blanks in a row took over 30 s | A buffer of blanks gave up one byte at a time | It gives up all but one |
| By reading: each slice of BAM parsed the whole header | It opened the file as the first does | Only the first reads the header |
| FASTQ that is wrapped at one letter was refused | Its qualities can pass for three records | `ReadSlices` makes such a file one slice |

**What is left.** `relay-kmer` [still refuses that last file](2869-kmer-refuses-fastq-of-one-letter-lines.md).

**Cost.** The files are indexed twice if one must stay whole. Later slices of BAM don't check a record's reference number, which the reads don't use.

**Tests.** `assembly.libraries.Sizes`, and `test_fastq_whose_qualities_pass_for_records_is_one_slice` in `assembly.libraries.Slices`.
