# Bug 2549: a `relay-kmer` that was refused still ended the run that had the checkpoint

**Found by** a model that tested leads from the code.

**How it showed.** The first run lost a process, and ended with "has been taken over by another job".

**Cause.** The recipe is a value of the `State`, and so was compared only after the restore had claimed the directory.

**Fix.** Rank 0 reads the recipe from the manifest first. To claim only at the first commit would mend every program, but would let two jobs both believe that they have a directory.

**What stays.** A program of the user's that aborts after its restore, as the example assembler does for other reads, has taken the directory. Relay has not refused it. A `Checkpoints` with a name for each sample avoids that.

**Test.** `test_a_job_that_is_refused_does_not_take_the_directory`.
