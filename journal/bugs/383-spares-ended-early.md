# Bug 383: spares were ended while the job ran on elsewhere

**Found by** a developer, while mending bug 322.

**How it showed.** A host's ranks left in good order. Its spares got SIGTERM 3 s later, so a regroup after that had to do without them. The reference says that a spare waits until it is admitted or the job ends.

**Cause.** The launcher took the good end of its own last rank for the end of the job.

**Fix.** A spare that has joined waits as a replacement does, while the job has a member anywhere.

**Test.** `launcher.test_recovery`, `test_a_spare_waits_for_a_regroup_though_its_hosts_ranks_have_ended_well`.

**Cost.** Such a launcher stays until the next regroup or the job's end.

**Attempt to break it.** 18 jobs with spares and several launchers did not hang. But a spare's launcher now waits beside a rank that hangs for ever, as that rank's own does (bug 135).
