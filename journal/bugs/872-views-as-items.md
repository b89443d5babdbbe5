# Bug 872: a `std::string_view` passed for a key, and only its address travelled

**Found by** an independent check of the core.

**How it showed.** `HashMap<std::string_view, int>` ended with `done`, and 34 distinct 4-mers in place of 4.

**Cause.** `Item` refused only bare pointers. Only the collectives refused views.

**Fix.** `Item` refuses views too, and looks into arrays and optionals. It can't see into a program's own struct.

**Test.** The assertions at the top of `tests/cluster/client/collectives_test.cpp`.
