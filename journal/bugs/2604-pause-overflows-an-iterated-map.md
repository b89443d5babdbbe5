# Bug 2604: a pause overflows an iterated map that gets messages

**Found by** a model that tested the containers.

**How it shows.** A pause gives `overflow` if a process iterates over a map with `overflow_bytes` that gets messages, or a handler's `update_here()`.
Senders of plain updates wait, as promised. These go on, and the phase fails for a reason that `run_with_recovery` does not retry.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Chute::obstacle_to_handler` stops only the map's own chute. The map should be in the calling mailbox's `stopped_by_` while `is_walk_stopped()`.

**Case.** `tests/known_bugs/memory/pause_overflows_an_iterated_map.sh`.
