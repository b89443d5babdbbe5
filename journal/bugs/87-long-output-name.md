# Bug 87: A long output name failed after other files were published

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** A legal name of 255 bytes failed at the very end, as did one that was too long.

**Cause.** The hidden name is longer than the real one, and neither was tried before publishing.

**Fix.** A long name is left out of the hidden one. A name or a path that is too long fails before the work, as do a
mounted file and another user's file in a sticky folder.

**Test.** `kmer.output.Access`, `kmer.errors.BadArguments`, `Replacing` and `Mounts`.

**Cost.** A path within about 20 bytes of `PATH_MAX` is refused. A rename that fails for a reason that is not foreseen,
such as an immutable file, still comes after other files are published.

**Attempt to break it.** Long names held. A long path, a mounted file and another user's file in a sticky folder still
failed after the dump was published. They now fail before the work.

**A further attempt to break it.** A mounted file, a long path and another user's file in a sticky folder are refused
with the older dump kept. Four ways to name one hard-linked output twice are still refused.
