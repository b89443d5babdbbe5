# Bug 2501: an operation saw empty lists in a part that came from a `KeyedLists`

**Found by** a model that tested the tables. 08f545a7 was right.

**How it showed.** `graph.local() = std::move(built.local())` with 300,000 lists a process. The map's own operation then removed nothing, and the phase was `done`. Copies and swaps did the same.

**Cause.** The assignment carried the packed runs over, and an update looks only at the vectors. That is right only for an append.

**Fix.** `ArrivalApplier::apply` unpacks the table for any other operation. Every update passes there, logged or not.

**Test.** `Accessors.AnyOperationSeesPackedListsThatItsPartWasGiven`. **Cost:** one load a batch.
