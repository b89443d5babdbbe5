# Bug 2638: a retry repeats a change between two plain loops

**Found by** a model that tested the last mends.

**How it shows.** A retry repeats a change that precedes a later `run` or `phases()`. It is undone only for containers in C++, if that `run` is unfinished and nothing was updated before the first. The answer is then wrong.
One kill gave 43, where a calm run gives 22, with exit code 0.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Keeper::undo_what_was_repeated` can't tell a repeat from a change that each attempt needs, so it undoes little before a plain call. It could go by a digest of each container and of the values at the call.

**Case.** `tests/known_bugs/state/early_update_turns_the_undo_off.sh`.
