# Bug 862: the least of several strings was one that nobody gave

**Found by** an independent check of the core.

**How it showed.** `all_reduce` with `Min` of GATTACA, CTGGTAC, TACGCGT and CCTAGGA gave CACAAAA. `Add` and `prefix_sum` added the letters' codes.

**Cause.** A string travels as a vector of `char`, and was combined as one too.

**Fix.** The operation gets whole strings, of any lengths. Refusing strings would have been shorter, but the reference promises them. An operation on single letters no longer compiles for a string.

**Beside it.** `prefix_sum` added every value to rank 0's zero bytes, which a type's own `+=` need not ignore. It now adds only what ranks gave.

**Tests.** `Collectives.CombineStringsWhole`, `Collectives.APrefixSumAddsOnlyWhatRanksGave`.
