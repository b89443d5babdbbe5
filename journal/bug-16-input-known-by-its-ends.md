# Bug 16: An input was known by its size and its ends

**How it showed.** A checkpoint gave the graph of a masked copy of the genome. Copies that differed in the middle gave
neither's answer, and a file that was replaced in mid-run was mixed in.

**Cause.** Only the size and 4 KiB at each end were compared, and each round opened the name again.

**Fix.** Processes are grouped by the files that they see. If there are several groups, or with `--checkpoint`, each
group digests all of its copies (`input/copies.cpp`). A process examines each file once for all attempts, and after
every open and read checks that it still has that inode, size and times. Holding the files open was the other way, but
it takes a descriptor for each input and does not notice a write in place.

**Test.** `kmer.faults.ChangingInput`, `kmer.output.SeparateDisks`, `kmer.recovery.Checkpoints`.

**Cost.** With copies or `--checkpoint`, every attempt reads each copy once more. A shared file system that
`file_version.cpp` does not list counts as a copy on each host; the list was not tried on real ones. Every read costs an
`fstat`. A checkpoint of an older version is refused as being of other reads.
