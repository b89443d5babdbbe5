# Bug 438: a loss ends a job whose directory has no room for a second checkpoint

**Found by** a tester of the operator's tools.

**How it shows.** `relay-kmer` commits once, so room for one checkpoint does until a process dies. The survivors then fail with "No space left on device", or on a read-only directory. Nothing is lost: a new job goes on from the checkpoint. So it was at 149963b.

**Cause.** A restore from memory writes its commit to the directory again, and that must succeed, since the commit in memory may never have got there.

**Fix.** If the directory's newest manifest can be read and has as many phases, the survivors try to write and go on if they can't, as they already did after reading from it. Otherwise the write must still succeed.

The files are not read first, which an earlier note here had asked for. If they are damaged they were so before the loss, and the write that would heal them is still tried. What a failed write leaves out of the directory is the half of a resumable phase that was salvaged, which nobody was promised there.

**Test.** `test_nor_do_those_that_have_all_in_memory` and `test_unless_the_directory_has_lost_their_commit` in `tests/state/cases_test.py`.
