# Bug 2639: a value that each attempt sets between two calls is put back

**Found by** a model that tested the last mends.

**How it shows.** A value of the `State` that each attempt sets anew between two calls, such as the job's size, is put back to the commit's in a retry. The answer can then be wrong.
One kill gave 2,100, where a calm run gives 2,400, with exit code 0. 54538ec7 was right here, and wrong for changes that must not be repeated.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Keeper::undo_what_was_repeated` takes every change between calls for a repeat. With a digest of the values at the call in the manifest, it could refuse a retry that gives others.

**Case.** `tests/known_bugs/state/value_of_this_attempt_is_undone.sh`.
