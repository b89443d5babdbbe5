# Bug 470: without a journal, a power cut lost `relay-kmer`'s output, and the older one too

**Found by** a tester of the operator's tools.

**How it showed.** On ext4 without a journal, a simulated power cut within about 30 s of a run's end left neither the new file nor the one that it had replaced. So it was at 149963b. Checkpoints were not affected.

**Cause.** The file was synced while it had no name. After the link only its folder was, so on the disk it still had no links, and the check of the file system cleared it.

**Fix.** The file is synced again once it has a name, and before it replaces an older one.

**Test.** `kmer.faults`: `test_a_file_is_synced_between_its_first_name_and_its_folder`. The tester's loop device now keeps the output too.

**Cost.** One more sync for each output, with no data to write.

**Attempt to break it.** Single files and parts survived 4 of 4 cuts, where none had. The test fails without either of the two syncs.
