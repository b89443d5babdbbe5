# Bug 304: A rank's second try was refused

**Found by** someone attacking the try at [bug 300](300-loop-inside-a-step.md), which caused it. It was in no release.

**How it showed.** `bash -c 'prog A || prog A'` no longer made up for a crash before the join. Nor did a second try with other arguments.

**Cause.** Any change between two programs passed for another sample, even that bash lowers `SHLVL` for its last command.

**Fix.** That try was undone. **Cost.** Bug 300 was open again, until a narrower fix. With that, a second try with other arguments needs a name.

**Test.** `launcher.test_loops_in_a_step`, `test_a_program_that_crashed_may_be_run_again` and `test_a_second_try_with_other_arguments_needs_a_name`.
