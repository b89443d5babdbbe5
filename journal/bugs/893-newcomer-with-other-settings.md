# Bug 893: a newcomer with other settings ended the job

**Found by** an independent check of the operator's tools.

**How it showed.** A job had `--copies 3`, `--memory 16M` or `--checkpoint-dir`. A host joined without that flag, as the manual
allowed. All processes ended with `misuse`, and the commits in memory were gone.

**Cause.** The entrance compared only the name, the command and the number of processes. The rest was found after the admission.

**Fix.** The job's layout has node rank 0's values of the 14 variables that shape conveyors, commits and the judging of losses. A
launcher that is placed late, by `--join` or `--rejoin`, takes them before it starts a process, and logs any that it was given
otherwise. It keeps its own path of the checkpoint directory if the job has one too. The other variables concern one host only,
and stay its own.

**Not chosen.** To refuse a launcher that differs. A supervisor that repeats its command would never get the host back in.

**Cost.** The protocol. A late launcher can't have a timeout or a pause limit of its own.

**Test.** `launcher.test_late_settings`.
