# Bug 2502: `for_each_list` gave lists from before its body's changes

**Found by** a model that tested leads in the tables' code.

**How it showed.** A body that erased from other lists through `find()` counted 1,200,000 edges for 600,000. A part too small to be packed was right.

**Cause.** `find()` unpacks a copy of the runs, and the walk went on over the old ones.

**Fix.** Once the lists are unpacked, the walk takes only its keys from the runs. No key can come or go under a walk.

**Test.** `Accessors.AWalkOverPackedListsSeesWhatItsBodyHasChanged`. **Cost:** one load a list.
