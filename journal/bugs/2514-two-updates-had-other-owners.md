# Bug 2514: after a loss, a key had other owners in a second `Updates`

**Found by** a model that checked records of jobs against the promises.

**How it showed.** A join at the owners, of a restored map with a set of another `Updates`, gave 11,268 for 15,000.

**Cause.** Each `Updates` had a partition map of its own, and a restore changed only that of its `State`.

**Fix.** A generation has one map. Its first restore may change that, for all containers. It does not if any container that it won't replace has been filled, which was already the rule for scratch containers.

The map was first a member of `Generation`, but the simulator of the state has a class of its own by that name. So the registry of all `Updates` keeps it.

**Tests.** `CalmOrNot.AKeyHasOneOwnerInEveryUpdates` and `AlsoInOneThatWasFilledBeforeTheRestore`.
**Cost:** a program that fills a hash map of another `Updates` before its restore has all keys dealt out anew after a loss, and not only the lost ones.
