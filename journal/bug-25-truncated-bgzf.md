# Bug 25: Truncated BGZF passed for whole

**How it showed.** Four blocks of ten, as a killed `bgzip` leaves them, gave exit 0.

**Cause.** Every block is a whole gzip member, and nothing looked for the end block.

**Fix.** The inflater reads each member's header. A BGZF block with text must be followed by another BGZF block. A range
of a split file does not see the header of its first member, so the lead checks that one along with the checksums. A cut
that another BGZF file was appended to leaves no trace, and can't be noticed.

**Test.** `kmer.errors.BadInput`; `kmer.count.Formats` for whole files.

**Cost.** A whole file from a writer that leaves out the end block is refused, and must be compressed again.

**Attempt to break it.** Cut BGZF was refused in 15 of 15 random files, and whole, joined and mixed files were right. A
cut passed if the last range started in the last member; the lead's check mends that.

**A further attempt to break it.** Of 110 random gzip and BGZF files on 2 to 8 processes, all sound ones were right and
all cut ones refused. The split that was missed is refused now.
