# Bug 2508: a batch with one bad index was half applied

**Found by** a model that tested the Python package.

**How it showed.** `Array.add` raised `MisuseError`, but the keys before the bad one counted. So did those of `update` and `Lists.append`.

**Cause.** Only a gather checked its batch first.

**Fix.** All calls that send keys share that check. A conveyor's `push` returns how many items it took before a bad target, and `exchange` fails the job, so those were right.

**Test.** `Starts.test_no_key_of_a_batch_counts_if_one_is_bad`. **Cost:** one `max()` of NumPy's over an array's indices.
