# Bug 2542: a key that was named in mid-job gave commits that nothing could open

**Found by** a model that tested encryption and builds against their specifications.

**How it showed.** A job without a key set `RELAY_KEY_FILE` to read another job's results. Its next commit had an encrypted manifest, and hard links to plain files.

**Cause.** A process remembered a key, but not the lack of one.

**Fix.** The first join that succeeds fixes either for the process. `Results` still goes by the variable, through `os::ReadingResults`. A later join with another key is refused, since a `Checkpoints` may outlive its job. Before, it kept the first key in silence.

**Cost.** One process can no longer run a job without a key and then one with.

**Test.** `python.test_keys`.
