# Bug 2557: the workers of a killed rank fail a job that has recovered

**Found by** a model that tested the clients.

**How it showed.** A rank with a pool of processes got SIGKILL. The rest finished, and `relay run` waited 60 s and exited with 1.

**Cause.** The launcher ended a crashed rank's group only before a restart.

**Not mended.** Commit 27ec5788 ended the groups of crashed ranks once the job had ended well, and kept exit code 0. A model that tested it showed that this is worse:
a crashed rank's child may be a compressor to which the survivors write. It was killed in mid-file, and the output was cut with exit code 0. So that change is undone.
As in bug 136, no call tells an idle worker from a helper that still writes results.

**Its case** is `tests/known_bugs/launcher/killed_ranks_workers_fail_the_job.sh`.
