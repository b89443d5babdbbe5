# Bug 301: A checkpoint on squashfs or erofs could not be restored

**Found by** a tester of the operator's tools.

**How it showed.** A job that only read a checkpoint from a mounted image failed with `could not sync DIR: Invalid argument`.

**Cause.** A restore syncs the directory, since the publisher of its newest commit may have died before doing so. These file systems have no sync.

**Fix.** `EINVAL` from that sync is accepted if the file system is mounted read-only. Every other failed sync is still an error.

**Left as it is.** The tester also saw a restore fail on an ext4 that a disk error had made read-only. There the sync matters: the newest commit's name
may be only in memory, so a job would go on from a commit that is gone after the next mount. The job fails with the system's error, and nothing is lost.

**Test.** `state.cases`, `test_so_can_one_on_a_read_only_file_system_that_has_no_sync`. With the fix taken out it fails with `could not sync`.

**Cost.** Three more system calls in rank 0 at a restore.

**Attempt to break it.** 17 cases on real squashfs and erofs, with overlays and links, found nothing.
