# Bug 924: sound CRAM files were called damaged if the reference had no index

**Fixed.** An independent check of `relay-kmer` found it, in 13 runs of 30 with several CRAM files.

htslib writes a missing `.fai` in place, and each process that read a file had it do so. One then loaded what another had half written.
Now `IndexedFasta::index_if_needed` builds the index under another name and renames it, the `.gzi` first, for `--reference` and for the files that a header names.
That needs no agreement on who shares a disk, and a kill leaves no short index. As before, several processes may each build it.

The test is `test_an_index_is_never_written_where_others_may_read_it` in `tests/kmer/cram_test.py`.
