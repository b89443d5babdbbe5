# Bug 421: A loop that runs each sample twice mixes them

**Mended** since this was written, by [the rule for names](../90-a-name-starts-one-job.md).

**Found by** a tester attacking the fix of [bug 300](300-loop-inside-a-step.md).

**How it showed.** In `for s in A A B B; do prog $s; done`, rank 1's first `prog A` was killed before it joined. Its second joined the others' first.
Its first `prog B` then joined their second `prog A`, and the job ended with `done` and items of both samples.

**Cause.** The second `prog A` passes for a second try, and a rank's notes go when it gets into a job. The rank is then one ahead, with no trace.

**A try that failed.** A note was kept for as long as the rank joined with that same command. The loop's mixed job was then refused. But so was a legal job,
the second of `test_a_job_puts_the_ranks_in_step` in `launcher.test_loops_in_a_step`:

    rank 1:  prog A || prog A; prog B    # a second try, then a job in which it has arguments of its own
    others:  prog A;           prog A

The try was undone.

**Why it stays open.** Up to the mixed job, the loop and this legal script start the same programs with the same arguments, and they end in the same ways:
A killed, A and B on rank 1, and A and A on the others. Only the script's meaning differs, so whatever refuses one refuses the other.
A name for each job parts them.

**Test.** `known_bugs.421-loop_runs_each_sample_twice`, expected to fail.
