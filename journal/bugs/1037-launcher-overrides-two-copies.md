# Bug 1037: the launcher overrode a program that asked for two copies

**Found by** a comparison of the documents with each other.

**How it showed.** With `copies = 2` in the program and `--copies 0`, one loss took the state.

**Cause.** The default could not be told from the same number given.

**Fix.** The option is a `std::optional`.

**Cost.** A program that reads it needs `value_or(2)`.

**Test.** `state.cases.Restores`.
