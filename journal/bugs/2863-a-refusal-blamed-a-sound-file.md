# Bug 2863: a process that was refused something blamed a sound file, and aborted the job

**Found by** a model that refused each descriptor and allocation of a reader in turn.

**How it showed.** "The CRAM data that follows is damaged", "is not the one that the reads were aligned to: it has 0 bases", or "the compressed data is damaged" of plain FASTQ.
By reading, a refusal could also skip the check of a reference, or leave a BAM file in one slice.

**Cause.** htslib and libarchive report a lack as they do damage. `open()` also took any of Relay's own lacks for a bad file.

**Fix.** [A fault needs a second look](../2861-a-fault-needs-a-second-look.md), which has the cost. The advice of `ReadSlices` now names its own options, and not the flags of `relay-kmer`.

**Tests.** `assembly.refusals.Reads`, and `test_its_advice_names_its_own_options` in `assembly.libraries.Slices`.
