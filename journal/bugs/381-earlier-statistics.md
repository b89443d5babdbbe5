# Bug 381: an earlier job's statistics passed for those of a job that wrote none

**Mended** since this was written, by [a file for each process](../92-each-process-writes-its-own-statistics.md).

**Found by** a tester of the operator's tools.

**How it showed.** A job was ended by SIGTERM. The file under its `--stats` name said `done`. It was the last run's, and nothing said so. The documents said that there would be no file.

**Cause.** The file is replaced only as a job is left, and an earlier one is kept on purpose.

**A warning, which is no fix.** As it ends, `relay run` says if the file is another job's. On several hosts it does so only if it fails or nobody left in good order, since the writer may be elsewhere.
Other launchers say nothing, and a script that ignores both that line and the exit code still reads `done`.

**Why there is no fix.** The name holds either the earlier job's figures or something else. A job that writes none must leave them there, unchanged (`test_a_crash_leaves_the_file_of_an_earlier_job_alone`),
since they may be the only copy, and that job's readers look for them by that name. Both can't be had. These ways to give up the second were weighed, and none was built:

- To remove the file, or write a stub over it, destroys the figures.
- To move it aside, or mark it, takes it from its readers. No call renames a file only if it is still the one that was read, so on a shared file system that can also hit the new file of a writer on another host, or of another job.
- Neither would be whole. Nothing can be done at the end if the launcher is killed, or kills the agent. Nothing can be done at the start if the job fails before Relay runs, or the file and its folder are read-only.

So only whoever chooses the name can rule it out.

**Tests.** `launcher.test_endings.EarlierFile` for the warning, and `known_bugs.381-earlier_statistics_stay`.

**Cost.** A launcher that has failed, or had no writer, reads the head of the file.
