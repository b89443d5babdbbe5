# Bug 863: `all_reduce` accepted different operations in different ranks

**Found by** an independent check of the core.

**How it showed.** Ranks that gave different operations of their own all got `done`, and a mix of the two.

**Cause.** All of a program's own operations counted as one, on purpose, since two lambdas may do the same.

**Fix.** A class or lambda is compared by its type's name, as in containers, and a `std::function` by its target. Plain functions share a type, so they are compared by their offset in the program or library.
That holds only between equal builds, since hosts may have compiled one program differently.

Having a neighbour repeat a step and compare the result was considered and not built: padding would make equal results differ, and an operation may count its calls.

**What it can't see.** One class or lambda whose members differ between ranks, as those may rightly do: a captured address is one. Nor two plain functions in two builds.

**Cost.** Eight more bytes in each message. Two lambdas that do the same are now refused.

**Test.** `Collectives.DifferentOperationsAreMisuse`.
