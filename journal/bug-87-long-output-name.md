# Bug 87: A long output name failed after other files were published

**How it showed.** A legal name of 255 bytes failed at the very end, as did one that was too long.

**Cause.** The hidden name is longer than the real one, and neither was tried before publishing.

**Fix.** A long name is left out of the hidden one. A name that is too long fails before the work.

**Test.** `kmer.output.Access`, `kmer.errors.BadArguments`.

**Cost.** None.
