# Bug 16: An input was known by its size and its ends

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A checkpoint gave the graph of a masked copy of the genome. Copies that differed in the middle gave
neither's answer, and a file that was replaced in mid-run was mixed in.

**Cause.** Only the size and 4 KiB at each end were compared, and each round opened the name again.

**Fix.** Each attempt begins by digesting every block of the input (`input/copies.cpp`). Processes that see the same
files share that work, and all copies must agree. Every process gets all the digests, and from then on a read gives only
bytes of blocks that have theirs (`system/file.cpp`). So whatever a process sends is of that content, even if it is lost
right afterwards. Rounds and counters are kept only if the next attempt finds the same digest. Times decide nothing but
who shares the digesting.

**Test.** `kmer.faults.ChangingInput`, `kmer.output.SeparateDisks`, `kmer.recovery.Checkpoints`.

**Cost.** Each attempt reads and digests the input twice, also with `--checkpoint`. With copies on H hosts, each reads
1 + 1/H files' worth. An attempt that only restores the graph reads it once. Reads are of whole blocks, of 64 KiB up to
16 GiB of input and of 4 MiB from a terabyte on. Every process holds 8 bytes for each block, and up to 32 files open. A
shared file system that `file_version.cpp` does not list counts as a copy on each host; the list was not tried on real
ones. A checkpoint of an older version is refused as being of other reads. An input beyond the first 32 must keep its
name.

**Tries that failed.** Going by the times, and then by a log of reads that each process made again at the end. The log
of a lost process was gone, so a write through a shared mapping was mixed in, and a `touch` beside a loss stopped sound
runs. A digest before the first round alone would miss a write that is undone again, which is why each read is checked.
The two attempts below were on those tries.

**Attempt to break it.** One changed byte was noticed in 20 of 20 pairs of copies, and 5 equal pairs passed. The first
fix went by the file's times. It refused a sound input after `chmod`, `chown`, `touch` or `mv`, and missed both a write
through a mapping and one whose time was set back along with a new mode. The log of reads took its place, and mends all
of those.

**A further attempt to break it.** In 182 runs a process was stopped at a random read of either pass, the file was
written, replaced or left alone, and the process was killed, expelled or woken. Each gave one version or an error, and
all 66 unchanged files were right. So were 127 runs with random kills. Beside a loss, sound input was refused in two
ways. A newcomer took a touched file for a copy; on one host, the device and inode now decide that. A `chmod` or `ln`
after any loss was an error; it now is only if something may have been kept. `kmer.faults.ChangingInput` shows both.

**A further attempt to break it.** 43 random sets of inputs (1 to 300 files, empty, at block edges, gzip, padded, copies; 1
to 5 processes, with losses, spares, restarts and `--resume`) gave the same counts as before. In 31 runs the file was
rewritten through a mapping, changed and changed back, replaced or removed at a random moment: each gave one version or an
error. `--checkpoint` was tried only by the bug's script and on unchanged input.
