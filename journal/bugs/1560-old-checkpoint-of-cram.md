# Bug 1560: an old checkpoint brought back the graph of a wrong reference

**Fixed.** An independent check of `relay-kmer` found it. Commit 40e7e104 had saved a graph of CRAM that it decoded with a polished reference ([bug 921](921-cram-wrong-reference.md)).
After the upgrade that reference was refused. With the right one, the run restored the old graph and exited with 0, and 250 of 300 unitigs were wrong.

**Cause.** The recipe has the CRAM's bytes but not the reference, and a restored graph is checked only by its number of k-mers, which substitutions keep.

**Fix.** Every release that packs its unitigs also checks the reference. So if an input is CRAM, a checkpoint that holds text is not used: the reads are counted again, and the new graph replaces it.

**Cost.** One more count for each such checkpoint, also if it was right.

**Test.** `test_a_checkpoint_from_before_references_were_checked_is_not_trusted` in `tests/kmer/cram_test.py`.
