# Bug 2557: the workers of a killed rank failed a job that had recovered

**Found by** a model that tested the clients.

**How it showed.** A rank with a pool of processes got SIGKILL. The rest finished, and `relay run` waited 60 s and exited with 1.

**Cause.** The launcher ended a crashed rank's group only before a restart.

**Fix.** Once the job has ended well, it ends the groups of ranks whose programs crashed. Until then a filter may still be writing their last words.

**What stays.** Without `--restart` such workers keep their memory until the job ends. One that has left its process group still fails the job.

**Test.** `python.test_orphans`.
