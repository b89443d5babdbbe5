# Bug 2558: `ReadSlices` set `REF_PATH` for the whole program

**Found by** a model that tested the clients.

**How it showed.** After `open()` of any CRAM file, the program's own samtools no longer looked in its cache.

**Cause.** That was how Relay kept htslib from asking a public server.

**Fix.** htslib's copy of the header loses each MD5 that no local file has, so htslib goes on to the header's path.

**Cost.** Without `REF_PATH`, a file in the working directory that is named by its MD5 is no longer found.

**Test.** `test_cram_leaves_the_programs_environment_as_it_was`.
