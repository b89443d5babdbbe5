# Bug 1123: relay-kmer printed wrong counts after two losses close together

**Fixed.** An independent check of clients' records found it: 10,492,700 k-mers of 10,500,000, with exit code 0. No release had it.

The buckets that outlive a loss followed each regroup by `rank_of_previous`, in a call that had to come first in every attempt.
The fix of [bug 894](894-drain-empties-a-pipeline.md) put a collective before it, for outputs named `-`. If that failed, one renumbering was skipped, and buckets had the wrong owners.

Moving the call would have left the trap. It is gone: when the buckets are opened, each process says which rank it had when they were last opened. That costs one broadcast after a loss.

The test is `Renumbering` in `tests/kmer/faults_test.py`.
