# Bug 2862: Python's `all_reduce` and `prefix_sum` wrapped in silence

**Found by** a model that tested the mends, as a lead. `all_reduce(2**62)` on three ranks gave a negative number.

**Cause.** Sums were made in 64 bits, though Python's integers have no width.

**Fix.** Each integer travels as two halves. A number comes back exact. An array that can't hold its sum raises `OverflowError` in every process. NumPy's `uint64` still wraps, since checksums count on that.

**Cost.** A sum of integers sends twice the bytes.

**Test.** `test_sums_are_exact_or_refused_everywhere_and_only_uint64_wraps` in `python.test_collectives`.
