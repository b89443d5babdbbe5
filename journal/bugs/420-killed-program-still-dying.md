# Bug 420: Samples mixed while a rank's killed program was still dying

**Found by** a tester attacking the fix of [bug 300](300-loop-inside-a-step.md).

**How it showed.** In `for s in A B; do timeout -s KILL 3 prog $s; done`, rank 1's `prog A` held 1 GB and hung before its join. Its `prog B` joined
the others' `prog A`, and the job ended with `done`. So it did if a wrapper died of `timeout`'s SIGTERM at once, while the program took 2 s to clean up.

**Cause.** A note counted only if its program had ended, since one that runs may be a helper or a parent. But the shell had waited only for the wrapper.

**Fix.** A note counts too if a signal is ending its program, or if that has become an orphan. The note holds how far below the rank's shell the program began,
so an orphan is known even if the shell adopts it. The joining program's own ancestors and descendants are not taken for orphans.

**Cost.** A helper that has loaded Relay, has exactly another rank's command, and has been left an orphan, now has the job refused. A name mends that.
A note's name has one more number. No message has changed.

**What is left** is in bug 300's row: a program that still runs in its shell's background, as after `kill $!` with no `wait` if it catches the signal.
That shows Relay the same as a helper, which `test_a_helper_with_the_command_of_another_may_still_run` keeps legal.

**Tests.** `launcher.test_loops_in_a_step`: `test_so_it_is_while_the_last_program_outlives_its_wrapper`, and `..._is_still_dying`, which holds the program
in its exit with `ptrace`. `known_bugs.300-rank_leaves_a_sample_running` shows what is left.

**Attempt to break it.** The finder's cases no longer mix under either MPI or Slurm. Two more ways did: bugs 460 and 465.
