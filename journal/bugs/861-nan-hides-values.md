# Bug 861: one NaN hid other values from `Min` and `Max`

**Found by** independent checks of the clients and of the containers.

**How it showed.** With a NaN in rank 16, `all_reduce` left out ranks 17 to 19, in C++, C and Python. With `Combining<Min>`, a key whose first sample was NaN lost that process's later ones. All got `done`.

**Cause.** Both operations ignored a NaN that was offered, but kept one that was held. So they were not associative, and a subtree or a combiner that began with a NaN swallowed the rest.
Only the merging of updates that are set aside had a guard.

**Fix.** The operations themselves replace a held NaN, and that guard is gone. The same goes for values whose `<=>` says that they are unordered with themselves, such as an array with a NaN in it.
A first version asked that only where `<` did not decide. A second check found that (1, NaN) then won, gave way to (NaN, 0), and that to anything. So it is asked first.
The sign of a zero also depended on the order, so -0.0 now counts as less than 0.0. A type that has only its own `<` must still order all its values itself.

**Cost.** Two more comparisons for a floating-point update that does not win. Not measured.

**Tests.** `Collectives.ANaNInAnyRankHidesNoOtherValue`, `Combining.ANaNHidesNoOtherValue`.
