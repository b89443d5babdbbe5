# Bug 2410: slices are committed although they change scratch values on the heap

**Found by** a model that tested leads from a reading of the code.

**How it showed.** A filter with a vector in each value lost its marks, and 6,000 of 20,000 repeats were found.

**Cause.** The digest that looks for changes saw only the pointers.

**Fix.** Values that may own memory count as changed once the program has called their `local()`. Such a phase commits only at its end, even if it only reads them.

**Test.** `state.halves.StartsAgain`.
