# Bug 921: CRAM with the wrong reference gave wrong counts

**Fixed.** An independent check of `relay-kmer` found it. With a reference that was masked, polished or cut short in its small scaffolds, up to 236,800 k-mers were lost, with exit code 0.

The check was left to htslib, which compares only each slice's MD5. A slice that spans several sequences has none.

Now the first record on a sequence has that sequence's MD5 compared with the header's `M5`, or its length with `LN` if there is no `M5`. htslib does not say which
file it used, so `CramReference` looks in its order: `--reference`, a FASTA that is open already, `REF_CACHE`, `REF_PATH`, and the header's `UR`.
Checking every sequence beforehand would refuse a reference that differs only where no read lies. A sequence that htslib fetches from a server is not checked.

Each pass over a CRAM file now reads the sequences that it uses once more.

A check of the fix found that it missed files whose path has a colon, and refused a file that holds its own bases. After a difference, the file is now decoded once with no reference at all, and passes if that works.
It is still refused beside a `--reference` with a shorter sequence of the same name, since htslib takes that length for the true one.

The tests are in `tests/kmer/cram_test.py`.
