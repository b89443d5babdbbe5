# Bug 2545: two builds formed one job, in five ways

**Found by** a model that tested encryption and builds against their specifications, and one that tested leads from the code.

**How it showed.** The total was 3000 where the builds give 2000 and 4000. The file was a library in the working directory, one with a relative path and no build id, a module in a zip file, a module that was edited before the join, or one that two members imported after it.

**Cause.** A name without a folder passed for the system's. A file that could not be read had the digest 0. Modules were read at the join. Members never compared what they loaded later.

**Fix.** See [the decision](../2530-every-commit-compares-files.md).

**Attempt to break it.** A model that tested the fix found four right programs that were refused, and three more mixes. All are mended but a plugin that is closed before the commit. The decision has them.

**Test.** `python.test_loaded_files` and `FileVersions`.
