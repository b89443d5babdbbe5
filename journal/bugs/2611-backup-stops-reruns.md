# Bug 2611: a supervised job does not start again from a backup of its commit

**Found by** a model that tested Relay as an operator.

**How it shows.** A job on several hosts with `--resume=any` never starts again from a backup that has only the commit: "there is no job to rejoin".
`relay inspect` verifies the backup, but every try exits with 1. No data is lost.

**Not mended.** The cause comes from reading, and no fix has been tried.
`consult_directory` in `job_naming.cpp` allows a rerun only if `relay-jobs/FINGERPRINT` exists. It should also allow one where the directory has a commit.

**Case.** `tests/known_bugs/state/backup_stops_reruns.sh`.
