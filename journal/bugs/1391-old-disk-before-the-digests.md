# Bug 1391: relay-kmer counted the old file of a host that came back before the digests

**Found by** an independent check of the clients.

**How it showed.** The only holder of a file was killed while a pipe was copied, or while it digested the file, and came back with an older one.
The histogram had 150,000 k-mers of 400,000, and all exit codes were 0. Beside good copies, the old file ended the job.

**Cause.** A newcomer's files were held against the first digests. Until those existed, it was believed like any other process.

**Fix.** Before anything long begins, all learn which very files the first processes see, by inode, size and times. Until there are digests, a newcomer with any others counts as lacking them.
They are compared once the digests exist. To keep the fingerprints earlier would have missed a file of the same size and ends.

**Cost.** One more gather and broadcast. The job is refused if a file's only holder is lost before the digests and comes back rebooted, or is lost before it has said what it sees.
A newcomer with copies of its own that comes so early has the input digested twice.

**Tests.** `test_the_only_holder_is_not_believed_if_it_comes_back_early_with_another_file` and the next two in `kmer.hosts.LastCopies`.
