# Bug 2710: the witness's updates stayed in a container of a later stage

**Found by** a model that tested the clients.

**How it showed.** One kill gave 200,334 for 200,000, with exit code 0. Slices fed an array by `update_here`, and `keep_new_containers()` had added it in that phase.

**Cause.** Such updates pass the witness, so the job restores once more. But the commit has no start of a container that is new in its phase. An array kept the updates, and a map lost what it had been given before it was added.

**Fix.** Each process keeps a packed copy of those parts while the witness is made, and puts it back after that restore.

**Test.** `state.halves.Witness`, `test_a_container_that_is_new_in_the_phase_keeps_nothing_of_it`. **Cost:** that copy, after a loss.
