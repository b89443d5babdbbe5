# Bug 217: `relay-kmer --dump` could take ten times as long after a loss

**Found by** someone who was not recorded.

**How it showed.** With `--restart` or a spare, on shared cores, a count of 3 s took 20 to 30 s with no CPU in use. The answer was right.

**Cause.** A newcomer has nothing in the buckets that were filed before it came. It polled the dump's conveyor after each of those, within microseconds and with nothing to send. That is how a stuck caller looks,
so `advance()` napped for ever longer, up to 250 ms a bucket.

**Fixed.** With nothing to send, the dump polls at most once a millisecond, which `advance()` takes for a caller with work of its own.

**Test.** `test_a_newcomer_does_not_nap_between_its_empty_buckets`, in `Resuming` of tests/kmer/recovery_test.py.

**Cost.** None.

**Attempt to break it.** Dumps of a large and a tiny input match those of 65b7d43, and are no slower.
