# Bug 2870: one process reads all of a BAM file whose header or reads take megabytes

**Found by** a model that tested the clients and libraries. The reads are right.

**Cause.** A cut needs three whole records within 8 MiB, and one cut that is not found leaves the file whole.

**Not mended.** [Other cuts would change `fingerprint()`](../2861-a-fault-needs-a-second-look.md#a-bam-file-that-is-one-slice), so stored commits of such a file would be refused. No other way was tried.

**Case.** `tests/known_bugs/kmer/bam_with_long_reads_is_not_shared.sh`.
