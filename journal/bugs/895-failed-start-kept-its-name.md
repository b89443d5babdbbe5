# Bug 895: after a failed start, a loop's next input joined the first job

**Found by** an independent review of the faults that the journal had left open.

**How it showed.** A loop started jobs with one name and one command. One host's launcher timed out on the first input. Its next
launcher joined the others' first job, which ended `done` with items of both.

**Cause.** `relay run` spent a name only as the job formed.

**Fix.** Before it calls anyone, a launcher claims a record of the name and its own node rank. A second try needs `--rejoin`, by
which the user says that it is the same job. The record is for one node rank because hosts may share the folder, and is made first
because a launcher may be killed as it waits.

**What is left.** These still mix, since Relay sees just the same in a run that is right. (1) A loop that always gives `--rejoin`:
so does a supervisor that tries one job again. (2) A rank whose first program dies before it calls `join()`: its next program is
the first to call, as in a rank that is only slow. (3) A process that skips one of several joins in turn: its first call looks
like anyone's first. A name for each job parts all three.

**Cost.** After a mistyped flag, the next try needs `--rejoin` or a new name. Each launcher leaves one more empty file.

**Test.** `launcher.test_two_jobs`.
