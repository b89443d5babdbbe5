# Bug 2546: `ReadSlices` gave the same reads twice

**Found by** a model that tested Relay as a new user.

**How it showed.** `a.fq a.fq`, or `a.fq a.fq.gz`, gave 2000 reads for 1000.

**Cause.** Only `relay-kmer` compared its inputs.

**Fix.** `open()` sums each file's records, bases and letters while it counts them. Files with equal sums are read again for `relay-kmer`'s digest of names and bases, which has moved to `libs/reads`. The option `allows_repeats` stands for `--allow-repeats`.

**What stays.** Files that share only some reads are two valid samples, such as a run and its top-up with the same names. A file that was cut is [another valid file](258-cut-plain-fasta.md).

**Cost.** A program that gives copies on purpose needs the option.

**Test.** `assembly.libraries.Slices`.
