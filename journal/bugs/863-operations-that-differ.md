# Bug 863: `all_reduce` accepted different operations in different ranks

**Found by** an independent check of the core.

**How it showed.** Ranks that gave different operations of their own all got `done`, and a mix of the two.

**Cause.** All of a program's own operations counted as one, on purpose, since two lambdas may do the same.

**Fix.** A function is compared by its offset in the program or library, a class or lambda by that of its type's name, and a `std::function` by its target.
That holds only between equal builds, since hosts may have compiled one program differently.

A first version compared the names themselves. A second check found that it refused one lambda that GCC and Clang had built, and that it missed a `noexcept` function inside a `std::function`.

Having a neighbour repeat a step and compare the result was considered and not built: padding would make equal results differ, and an operation may count its calls.

**What it can't see.** One class or lambda whose members differ between ranks, as those may rightly do: a captured address is one. Nor two of the program's own operations in two builds, or two functions that return a value inside a `std::function`.

**Cost.** Eight more bytes in each message. Two lambdas that do the same are now refused.

**Test.** `Collectives.DifferentOperationsAreMisuse`.
