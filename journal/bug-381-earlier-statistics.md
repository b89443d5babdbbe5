# Bug 381: an earlier job's statistics passed for those of a job that wrote none

**Found by** a tester of the operator's tools.

**How it showed.** A job was ended by SIGTERM. The file under its `--stats` name said `done`. It was the last run's, and nothing said so. The documents said that there would be no file.

**Cause.** The file is replaced only as a job is left, and an earlier one is kept on purpose.

**Fix.** As it ends, `relay run` says if the file is another job's. On several hosts it does so only if it fails or nobody left in good order, since the writer may be elsewhere.

The file stays where it is, so a script that ignores both that line and the exit code can still read it. To remove it would lose the earlier job's figures.
To move it aside could take a new file from under a writer on another host, or from another job. Other launchers say nothing.

**Test.** `launcher.test_endings.EarlierFile`.

**Cost.** A launcher that has failed, or had no writer, reads the head of the file.
