# Bug 1094: a relative `--checkpoint-dir` followed the program's `chdir`

**Found by** an independent check of the committed state.

**How it showed.** Two jobs, started in different folders with `--checkpoint-dir saved`, ran a script that changed to its own folder.
The second restored the first's commit, printed its answer and exited with 0.

**Cause.** The launcher passed the text on, and each `Checkpoints` made it absolute as it was made.

**Fix.** The launcher makes that path absolute, and that of `--stats`. Its ranks read no other path from it. Under `srun` or `mpirun` no part of Relay
sees the folder of the launch, so the manual asks for absolute paths there.

**Cost.** Commits that such a program has left in its own folder must be moved, or named by their whole path.

**Test.** `test_relative_paths_start_from_the_launchers_folder` in `launcher.test_shortage`.
