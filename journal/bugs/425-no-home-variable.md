# Bug 425: No job started under `srun --export=NONE`

**Found by** a tester of the clients.

**How it showed.** The join failed with "HOME is not set. Set RELAY_JOIN_DIR", which that flag drops as well.

**Cause.** Only the variable was asked for the home folder.

**Fix.** Without it, the user's account is asked. **Cost.** None.

**Test.** `launcher.test_join_folder`.

**Attempt to break it.** Eight launches under Slurm passed, among them `--export=NONE` and an empty `HOME`.
