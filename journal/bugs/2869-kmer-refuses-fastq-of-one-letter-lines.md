# Bug 2869: `relay-kmer` refuses FASTQ whose qualities pass for records

**Found by** a model that checked the promises, with FASTQ that is wrapped at one letter. The run stops, and says to unwrap it.

**Cause.** A share begins where three records in a row parse, and such qualities can spell those.

**Not mended.** `ReadSlices` [indexes such a file again as one slice](2864-readers-took-quadratic-time.md). `relay-kmer` finds out only while it counts, so it would have to start again with other shares. That was not tried.

**Case.** `tests/known_bugs/kmer/qualities_that_pass_for_records.sh`.
