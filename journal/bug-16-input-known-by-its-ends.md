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
attempt reads each copy twice more, since those reads are repeated too. Every read costs an `fstat` and an entry in the
log. A shared file system that `file_version.cpp` does not list counts as a copy on each host; the list was not tried on
real ones. A checkpoint of an older version is refused as being of other reads. A sound input still stops the run if it
is a copy and gets a `touch`, if its times move after a loss in an attempt that has kept rounds or has `--resume`, or if
its name goes while it has yet to be opened. On a shared file system, a `touch` before a spare or a replacement steps in
stops it too: only the times tell two servers' files of one inode number apart.

Measured with 351 MiB of FASTQ in the page cache, and 4 processes:

| Times the file's size that is read, in all | Before | Now |
|---|---|---|
| One file | 1.04 | 2.06 |
| `--checkpoint` | 1.04 | 4.06 |
| A copy on each of two hosts | 1.04 | 6.06 |
| One loss (survivors only) | 1.80 | 4.10 |

From the cache, the second reading takes about 0.5 s of CPU on 2.9 (17%), measured on a busy machine. By reading, input
that does not stay in the cache costs those factors in disk time, and with copies on H hosts each reads 2 + 2/H files'
worth, where it read 1/H.

**Still open.** A write is mixed in if only a process that is then lost had read those bytes, and no survivor sees a
time move: a write through a shared mapping, or one to a lost host's own copy with its time set back. Neither the times
nor the logs can show it. A digest of all content before the first round would, at the price of a third reading in every
run; that was not tried. `known_bugs.16-mapped_write_beside_a_loss` shows it.

**Attempt to break it.** One changed byte was noticed in 20 of 20 pairs of copies, and 5 equal pairs passed. The first
fix went by the file's times. It refused a sound input after `chmod`, `chown`, `touch` or `mv`, and missed both a write
through a mapping and one whose time was set back along with a new mode. The log of reads took its place, and mends all
of those.

**A further attempt to break it.** In 182 runs a process was stopped at a random read of either pass, the file was
written, replaced or left alone, and the process was killed, expelled or woken. Each gave one version or an error, and
all 66 unchanged files were right. So were 127 runs with random kills. Beside a loss, sound input was refused in two
ways. A newcomer took a touched file for a copy; on one host, the device and inode now decide that. A `chmod` or `ln`
after any loss was an error; it now is only if something may have been kept. `kmer.faults.ChangingInput` shows both.
