# Bug 303: What a dead launch had left refused later ones

**Found by** someone attacking the try at [bug 300](300-loop-inside-a-step.md), which caused it. It was in no release.

**How it showed.** After Ctrl-C on an `mpiexec` with a port range, every later run was refused. So was a Slurm job that was requeued onto another layout.

**Cause.** Notes were kept by the launch's name, which differs only between launches that run at once.

**Fix.** That try was undone. **Cost.** Bug 300 was open again, until a narrower fix.

**Test.** `launcher.test_loops_in_a_step`, `test_an_earlier_launch_with_the_same_name_counts_for_nothing`.
