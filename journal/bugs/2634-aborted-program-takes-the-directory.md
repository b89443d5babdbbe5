# Bug 2634: a run that only restores takes the directory from a running job

**Found by** a model that tested leads from the code.

**How it shows.** A second run that restores from a running job's directory takes it, even if it then gives up without a commit. The first job ends at its next commit or loss.
The first job ends with "has been taken over by another job". Its last commit stays good.

**Not mended.** The cause comes from reading, and no fix has been tried.
A restore claims the directory. To claim it only at the first commit would let two jobs both believe that they have it. A program needs a way to look at the values first, as `relay-kmer` now does.

**Case.** `tests/known_bugs/state/aborted_program_takes_the_directory.sh`.
