# Bug 1128: SAM whose lines end in a carriage return could count as empty

**Fixed.** A run of every text format in the forms that editors save found it. Such SAM was called truncated, with the advice to add a newline.
With that newline the whole file was one line of the header, and no read was counted. A list of names with such ends gave "cannot open".
Both are now refused for that cause, as FASTA and FASTQ were.

The tests are in `Alignments` and `Lists` of `tests/kmer/inputs_test.py`.
