# Bug 2638: an update before the first `run` turns the undo off for later ones

**Found by** a model that tested the last mends.

**How it shows.** If anything is updated between `restore()` and the first `run`, a retry repeats the changes between later plain calls too. The answer is then wrong.
One kill gave 43, where a calm run gives 22, with exit code 0.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Keeper::undo_what_was_repeated` sets `has_adapted_state_`, and then returns before every later plain call. It should go by each container's digest.

**Case.** `tests/known_bugs/state/early_update_turns_the_undo_off.sh`.
