# Bug 16: An input was known by its size and its ends

**How it showed.** A checkpoint gave the graph of a masked copy of the genome. Copies that differed in the middle gave
neither's answer, and a file that was replaced in mid-run was mixed in.

**Cause.** Only the size and 4 KiB at each end were compared, and each round opened the name again.

**Fix.** Processes are grouped by the files that they see. If there are several groups, or with `--checkpoint`, each
group digests all of its copies (`input/copies.cpp`). A process examines each file once for all attempts, and after
every open and read checks its inode and size. It logs a digest of every read. Once all have finished reading, each
makes its reads again; if all agree, the count is of what the file held at one moment. The log of a lost process is
gone, so after a loss the times decide: if they have moved, nothing is kept. A copy may be lost with all that saw it, so
it must also keep its time of modification.

**Test.** `kmer.faults.ChangingInput`, `kmer.output.SeparateDisks`, `kmer.recovery.Checkpoints`.

**Cost.** Every input is read twice and digested, and up to 32 are held open. With copies or `--checkpoint`, every
attempt reads each copy once more, and those reads are repeated too. Every read costs an `fstat` and an entry in the
log. A shared file system that `file_version.cpp` does not list counts as a copy on each host; the list was not tried on
real ones. A checkpoint of an older version is refused as being of other reads. A sound input still stops the run if it
is a copy and gets a `touch`, if its times move during an attempt that has resumed, or if its name goes while it has yet
to be opened.

**Still open.** A write is mixed in if only a process that is then lost had read those bytes, and no survivor sees a
time move: a write through a shared mapping, or one to a lost host's own copy with its time set back. Neither the times
nor the logs can show it. A digest of all content before the first round would, at the price of a third reading in every
run; that was not tried. `known_bugs.16-mapped_write_beside_a_loss` shows it.

**Attempt to break it.** One changed byte was noticed in 20 of 20 pairs of copies, and 5 equal pairs passed. The first
fix went by the file's times. It refused a sound input after `chmod`, `chown`, `touch` or `mv`, and missed both a write
through a mapping and one whose time was set back along with a new mode. The log of reads took its place, and mends all
of those.
