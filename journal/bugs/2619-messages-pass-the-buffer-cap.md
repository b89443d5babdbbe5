# Bug 2619: a map of messages holds far more than its `buffer_bytes`

**Found by** a model that tested the containers.

**How it shows.** With `may_reorder_keys`, the messages that wait for a map are not counted against `buffer_bytes`.
A million messages of 2,000 bytes took 948 MiB under a cap of 8 MiB.

**Not mended.** The cause comes from reading, and no fix has been tried.
The buffer logs a ticket, while the message stays in `WithHeldMessage::held`. Those bytes should count against the cap.

**Case.** `tests/known_bugs/memory/messages_pass_the_buffer_cap.sh`.
