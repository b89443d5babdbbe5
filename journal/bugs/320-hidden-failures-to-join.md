# Bug 320: `relay run` exited with 0 though a rank's program could not join

**Found by** a tester of the operator's tools.

**How it showed.** Output was missing, with exit code 0, in three cases.

1. A rank's script ran two Relay programs in turn, and hid the second's exit code.
2. A Python wrapper, which closes inherited descriptors, ran a program whose join failed before it called. So did a pipe with a program of another version.
3. Such a wrapper did not wait for its program.

**Cause.** The agent forgot that it had turned a program away if another had joined with that ticket. The only sign of a join that failed early was a byte on the lifeline, and
only the lifeline showed that anything of a rank was left.

**Fix.** The launcher asks the kernel who makes each call to its local socket. A call from a rank's process group, or from a descendant of that, counts as a failed join until an enrolment follows.
A `join` that throws makes such a call, and waits for the first byte of the answer. Behind a wrapper, a call after the enrolment fails the rank. A program that is itself the launcher's child answers for what it starts.
Until a rank has joined, any living process in its group counts as left over, with the lifeline or without. A spoilt ticket now leaves the byte too.

**Test.** `launcher.test_endings.HiddenJoins`. It also has the legal uses: such a wrapper around a good join, or around no Relay program, and a second try after a bad setting.

**Cost.** Two system calls for each call to the launcher, and up to nine looks at `/proc` for a stranger's. A `join` that has failed waits for a paused launcher before it throws.
A rank that never joins and leaves a process in its group now fails even if that has closed the lifeline, as the documents always said.

**Attempt to break it,** by its author, found [bug 324](324-detached-program.md).

**Attempt to break it.** A program that caught its own second join was failed behind a wrapper ([bug 326](326-caught-second-join.md)), and three more wrappers hid a failed join ([bug 327](327-more-hidden-failures-to-join.md)).
