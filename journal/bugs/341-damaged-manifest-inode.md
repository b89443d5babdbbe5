# Bug 341: one damaged manifest blocked the restore, though its copy was sound

**Found by** a tester of the operator's tools, who damaged inodes in an ext4 image.

**How it showed.** With a bad inode for `manifest`, the job ended with "could not look at". With a high bit set in its size, it ended with
"too little memory for a State", and no path.

**Cause.** The check of the owner came before the choice between the two files, and failed if it could not look. And a manifest was read whole,
whatever its size, while only an `Error` led on to the copy.

**Fix.** A manifest that is seen to be another user's is still refused (bug 11). One that can't be looked at is not read, and the
copy is, after the same check of its owner. The smaller of the two files is tried first, so a damaged size is not allocated while the other file is sound. If
there is no memory for a manifest, the error names it.

**Test.** The units `CommitDirectory.AManifestThatCannotBeLookedAt...` and `AManifestWithAHugeSize...`.

**Cost.** Three more `stat` calls in a restore.

**What is left.** Damage that gives `manifest` another owner can't be told from a stranger's file. The error names the file, which can then be removed.

**Attempt to break it.** Each of 27 kinds of damage to a file, and of 10 damaged inodes on ext4, was restored from or named the path.
