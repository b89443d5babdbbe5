# Bug 2612: a full disk at the first start spent a supervised job's name

**Found by** a model that tested Relay as an operator.

**How it showed.** The first try warned and aborted. Every later one exited with "there is no job to rejoin", although the disk had room.

**Cause.** Node rank 0 only warned if it could not write its record. The job formed, which spent the name.

**Fix.** With `--resume=any` the start fails before the job forms. A directory that already has a commit needs no record ([bug 2611](2611-backup-stops-reruns.md)), so a job that only reads one still runs.

**Cost.** A program that makes no commit now needs a writable directory too, if it is given `--resume=any` and an empty one.

**Test.** `TheFirstStart` in `launcher.test_reruns`.
