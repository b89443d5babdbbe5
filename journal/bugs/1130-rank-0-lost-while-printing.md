# Bug 1130: relay-kmer fails if rank 0 is lost while it prints

**No fix is possible.** A comparison of the manual's limits with the promises listed it.

Take two runs, in which rank 0 is killed just before its first `write()` returns, and just before it begins. The survivors have heard the same in both, and a pipe can't be asked what has gone through it.
To print from the start repeats bytes in the first run, and to print from anywhere else drops some in the second. So the run fails, and says that output to a file survives such a loss.

`StandardOutput` in `tests/kmer/names_test.py` checks that message.
