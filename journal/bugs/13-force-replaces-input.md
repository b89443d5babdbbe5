# Bug 13: `--force` replaced an input behind a bind mount

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With `in` also mounted at `out`, `in/reads.fa --force --dump out/reads.fa` replaced the reads.

**Cause.** Paths were compared, and not files.

**Fix.** Files are compared by device and inode, and free names by their folder and name. That covers two outputs,
manifests and parts too. Two mounts with different device numbers are caught by the same inode, size and times.

**Test.** `kmer.errors.Mounts`.

**Cost.** An output that is a hard link of an input is refused too.

**Attempt to break it.** A hard link, a link, `/proc/self/cwd`, `..` and an input given as `/dev/stdin` were all refused
under `--force`. Two outputs that are hard links of each other were refused needlessly, and now work
(`kmer.output.Access`).
