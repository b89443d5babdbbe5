# Bug 1066: a refusal of overflow memory ended the whole job

Found by an independent reading. Where the system refused memory for a handler's items, or for updates that were set aside or held for a walk, the reason was `overflow`, which is never retried.
It is now that process's loss, like any other refusal. A job that would not regroup still gets `overflow`.

The test is `RefusedMemory.InOverflowMemory`.
