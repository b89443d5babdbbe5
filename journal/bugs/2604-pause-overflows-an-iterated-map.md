# Bug 2604: a pause overflows an iterated map that gets messages

**Found by** a model that tested the containers.

**How it shows.** A pause gives `overflow` if a process iterates over a map with `overflow_bytes` that gets messages, or a handler's `update_here()`.
Senders of plain updates wait, as promised. These go on, and the phase fails for a reason that `run_with_recovery` does not retry.

**Cause.** A walk stopped only the map's own chute, and these updates come from a mailbox's handler. A message also waited in a table of its own in memory, where no cap or file saw it. Only its ticket of 16 bytes counted.

**Fix.** A handler whose `update_here()` passes the walk's mark gets no more items, for as long as the walk is stopped. A message's bytes wait in the chute's queue, just before its ticket. Beyond the cap, that queue goes to the scratch file: see [entry 2820](../2820-beyond-a-cap-lies-a-file.md).

**Tests.** `BoundedMemory.AWalkThatWaitsForAPausedTargetHoldsBackMessages`, which has no disk, `MessagesThatWaitForAWalkKeepTheirKeysAndOrder`, and `BeyondTheCap.MessagesWaitForAWalkInTheFile`.

**Cost.** A message that waits is encoded once more. One that does not wait is no longer copied.
