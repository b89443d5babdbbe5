# Bug 169: a target that polled a plain conveyor lost all back pressure

**Found by** someone attacking the fix of bug 38.

**How it showed.** One process polled a plain conveyor for 6 s while another made 150 million adds to it. It took 3,440 MiB, where it had taken 6. Under a memory limit the job failed.

**Cause.** The fix of [bug 38](38-conveyor-beside-a-phase.md) set aside all that came, whether or not waiting would have done.

**Fix.** A container has an allowance of 8 MiB in each phase. It grows if a roll call finds that every process has closed, can't push or is in a constructor, and that nothing moves.
It doubles if all are inside calls that wait, and grows by 32 MiB if one is in a loop of its own. A process that polls, computes or is paused prevents that.
Then it grows by only 1 MiB in 2 s, without which a loop that polls for its sender's word would hang. The case above now takes 16 MiB.

**Tests.** `cluster.BesideAPhase.ATargetThat*`.

**Cost.** Each step stalls the job for half a second to a second. Streams of 45 million items into counters took as long as before if spread evenly, and a third to a half longer if one process got half.
If all went through one process, so that the others set aside 350 MiB each, they took 11 s in place of 3 in Python, and 16 s in place of 7 in C++. A loop that polls for its sender's word
takes only about 20,000 adds a second beyond the allowance. `AskWait` carries the relief.

**Attempt to break it.** The rates were for each container, and had no end: five took 715 MiB in 6 s. And one process that is free to push spoils every roll call, which left only the slow rate: 1.5 million adds took 58 s,
against 1.8 s once it closes.

**The memory is fixed where there is a disk.** Past 6 MiB, what is set aside goes to a scratch file (`updates/spool.cpp`), in blocks of 1 MiB with a checksum each. The allowance counts it all the same.
With 30 million items through one of three processes, the others took about 60 MiB in place of 280. The tests are `SpoolTest.*`, `DiskUse.*`, and `SetAside` in `python.test_counters`.

**What that cost.** Relay may now write to `TMPDIR`, `/tmp` or `/var/tmp`, until that disk is half full. Processes that write at the same moment can each pass that by a block. A disk that damages the file fails the phase.

**Tried, and undone.** With a disk, the allowance doubled every 2 s where it had grown by 1 MiB. That ended the crawl beside an idle process, but a target that only polled for 20 s wrote 2,041 MiB. It now writes 11.

**Attempt to break it.** Numbered items of 16 bytes and 40 KB went through the file over two phases, on one and two nodes, with a cap, a fork, a limit on file size and a missing `TMPDIR`. Adds went through it with a small disk,
and with two kills and regroups. All were exact, and in order. Besides the doubling, three faults were found and mended. Each file could take a sixteenth of the free room, and 96 of them took 82% of a small disk.
A forked child kept the file open. And a damaged file was blamed on a handler, and made the call throw. Resumable phases were not tried.

**Given up: the crawl, and the memory where no disk has room.** A loop that waits for a clock makes the same calls as one that waits for its sender's word.
The first needs nothing to be kept, the second all, and a plain call may not run handlers or change a part, as the first fix of bug 38 showed. So a slow rate makes the second crawl,
and a fast one makes the first fill the memory or the disk. The fix of bug 38 stays, because the documented loop hung without it. `known_bugs.169-bystander_slows_the_loop` shows the crawl,
and `169-closed_loop_sets_updates_aside` the memory, with `TMPDIR` in memory.

**Later mended for integer counters**, whose updates [are added up](../284-sums-for-a-waiting-target.md). [Those of sets, `Min`, `Max` and `Assign` are merged too](../366-more-than-counters-merge.md).
