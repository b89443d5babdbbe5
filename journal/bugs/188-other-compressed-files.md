# Bug 188: outputs replaced `.zip`, `.lz4` and `.Z` files

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** `relay-kmer count --histo reads.zip a.fa` replaced the archive without `--force`.

**Cause.** Compressed files were known by a list of six beginnings.

**Fix.** Every output is text. So a file is kept too if its first 4 KiB have a control character other than white space and escape.

**Test.** `kmer.errors.Replacing`.

**Cost.** It takes `--force` to replace any file that is not text, such as a picture, or one that a power cut filled with zeros.

**Attempt to break it.** Every kind of output (histogram, plot, dump, FASTA, GFA, parts and manifests, also empty or from an input with a control character in its name) replaced itself on 2, 3 and 1 processes without `--force`. zip, tar, lzma, gzip, bzip2, xz and UTF-16 were kept.
