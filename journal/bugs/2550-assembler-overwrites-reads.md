# Bug 2550: the example assembler overwrote reads that were named first

**Found by** a model that tested Relay as a new user.

**How it showed.** `assemble reads_*.fa` replaced the first file by one contig.

**Cause.** It checked only the ending `.fa`.

**Fix.** It overwrites only a file that is empty or begins with its own title, and never an input.

**Test.** `test_the_program_overwrites_only_contigs`.
