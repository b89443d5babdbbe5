# Bug 324: a detached program that had yet to join went unseen

**Mended** since this was written, by [the rule for the exit code](../91-what-exit-code-0-means.md).

**Found by** a developer, while mending bug 320.

**How it showed.** A wrapper started the program in a process group of its own, with inherited descriptors closed, and exited with 0 at once. `relay run` exited with 0, and the program then could not join.

**Cause.** Nothing tied that process to the rank any more, so the rank looked like one that does not use Relay.

**Fix.** Until its first program has joined, the launcher adopts its children's orphans (`PR_SET_CHILD_SUBREAPER`). If none ever joins, it fails if an orphan has called it, or is still there after 2 s.

**Tests.** In `launcher.test_endings.HiddenJoins`: `test_also_in_a_session_of_its_own`, and `test_a_daemon_beside_a_program_that_joins_is_no_failure`.

**Cost.** A daemon that a script starts before the join has the launcher as its parent while that runs. A job that never joins and leaves a daemon now fails.

**Left.** A launcher that is process 1, or was given children by `exec`, gets strangers' orphans too, and would fail for them. It adopts none (`known_bugs.324-detached_program_goes_unseen`).

**Attempt to break it.** The attack on bug 320 found nothing more of this kind. The wrappers that still hid a failed join are [bug 327](327-more-hidden-failures-to-join.md).
