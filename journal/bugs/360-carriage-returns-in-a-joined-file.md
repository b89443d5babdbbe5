# Bug 360: reads whose lines end in CR were dropped, if they followed sound ones

**Found by** a tester of `relay-kmer`.

**How it showed.** `cat sound.fa old-mac.fa` was counted without the second file's reads, and with exit code 0. So was FASTQ
with such a file in its middle.

**Cause.** The whole file passes for one header. Only the first line of an input was checked for that.

**Fix.** A carriage return within any header, or within the `+` line of FASTQ, is an error that names the record.

**Test.** `kmer.errors.BadInput`, `test_such_lines_after_those_of_a_sound_file`.

**Cost.** One more scan of each header. A stray carriage return in a header is now refused in any record, as it was in the first.

**Attempt to break it.** 44 legal files with CRLF were counted as before, and 44 with such a record in the middle were refused.
