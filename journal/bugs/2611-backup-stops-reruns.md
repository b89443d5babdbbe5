# Bug 2611: a supervised job did not start again from a backup of its commit

**Found by** a model that tested Relay as an operator.

**How it showed.** A job on several hosts with `--resume=any` never started again from a backup by the manual's recipe: "there is no job to rejoin".

**Cause.** A spent name could start another job only if the directory had that job's record in `relay-jobs`, which the recipe does not copy.

**Fix.** A directory that has a commit will do too, unless a record there gives the name to another command. So a record's file name now begins with the fingerprint of the job's name.
An empty directory is still refused, since a file system that is not mounted looks the same.

**Cost.** A record of an earlier release does not show its name. While one of another job is in the directory, a bare backup is refused as before.

**Test.** `test_it_goes_on_from_a_backup_by_the_manuals_recipe` in `launcher.test_reruns`.
