# Bug 2573: what Python's slices write to the values is left out of the commit

**Found by** a model that tested commits.

**How it showed.** `make` did `state.values["reads"] += 100`. A resumed job said 1,400 for 3,000, and a plain rerun 2,000.

**Cause.** The values were encoded once, before the call. So the phase saw no change, committed its slices, and saved the old values at its end.

**Fix.** When the phase saves or compares the values after a slice, it asks Python's thread for them, which is waiting for its next slice just then. When it loads them, Python's dict is refilled before the next slice.
Encoding them after every slice would have been simpler, but costs the values' size times the number of slices.

**Cost.** One encoding at each stop of the phase, as in C++.

**Test.** `test_what_slices_do_to_the_values_is_committed` of `python.test_slice_call`.
