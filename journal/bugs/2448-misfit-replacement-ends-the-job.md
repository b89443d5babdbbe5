# Bug 2448: a replacement whose calls did not fit ended the job

**Found by** a model that tested the record of a job's answers.

**How it showed.** A program broadcast a setting before its `run_with_recovery`. After one kill under `--restart`, the replacement made that broadcast while the others made their array. All gave up with `misuse`, and five commits were gone.

**Cause.** Misuse cost newcomers first only if they were on probation, and a replacement on an old host is not.

**Fix.** Agents report the processes with which the job has made no progress yet, and those are suspects too. Only the others' progress counts, since a replacement may run through a stage that they finished long ago. Its host stays.

**Tests.** `launcher.test_replacements_place`.

**Cost.** A program's own misuse just after a restart is told one regroup later.
