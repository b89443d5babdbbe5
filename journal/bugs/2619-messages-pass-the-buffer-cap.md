# Bug 2619: a map of messages holds far more than its `buffer_bytes`

**Found by** a model that tested the containers.

**How it shows.** With `may_reorder_keys`, the messages that wait for a map are not counted against `buffer_bytes`.
A million messages of 2,000 bytes took 948 MiB under a cap of 8 MiB.

**Cause.** The table's buffer logged a ticket, while the message stayed in memory under it.

**Fix.** Messages are not buffered, as other large updates are not. To count their bytes against the cap would have kept the table of tickets, whose lookup misses the cache as often as the update that the buffer saves.

**Test.** `BoundedMemory.MessagesWaitInNoBuffer`. **Cost:** `may_reorder_keys` does nothing for such a map.
