# Bug 169: a target that polled a plain conveyor lost all back pressure

**How it showed.** One process polled a plain conveyor for 6 s while another made 150 million adds to it. It took 3,440 MiB, where it had taken 6. Under a memory limit the job failed.

**Cause.** The fix of [bug 38](bug-38-conveyor-beside-a-phase.md) set aside all that came, whether or not waiting would have done.

**Fix.** A container has an allowance of 8 MiB in each phase. It grows if a roll call finds that every process has closed, can't push or is in a constructor, and that nothing moves.
It doubles if all are inside calls that wait, and grows by 32 MiB if one is in a loop of its own. A process that polls, computes or is paused prevents that.
Then it grows by only 1 MiB in 2 s, without which a loop that polls for its sender's word would hang. The case above now takes 16 MiB.

**Tests.** `cluster.BesideAPhase.ATargetThat*`.

**Cost.** Each step stalls the job for half a second to a second. Streams of 45 million items into counters took as long as before if spread evenly, and a third to a half longer if one process got half.
If all went through one process, so that the others set aside 350 MiB each, they took 11 s in place of 3 in Python, and 16 s in place of 7 in C++. A loop that polls for its sender's word
takes only about 20,000 adds a second beyond the allowance. `AskWait` carries the relief.

**Attempt to break it.** The rates were for each container, and had no end: five took 715 MiB in 6 s. And one process that is free to push spoils every roll call, which left only the slow rate: 1.5 million adds took 58 s,
against 1.8 s once it closes.

**Fixed where there is a disk.** No rate can be right, so the items no longer stay in memory. Past 6 MiB they go to a scratch file (`updates/spool.cpp`), in blocks of 1 MiB with a checksum each. That makes a wrong guess cheap,
so the allowance now doubles every 2 s where it grew by 1 MiB. With 30 million items through one of three processes, the others took about 60 MiB in place of 280, and no more time.
The tests are `SpoolTest.*`, and `SetAside` in `python.test_counters`.

**What that cost.** Relay may now write to `TMPDIR`, `/tmp` or `/var/tmp`, up to a sixteenth of the free room for each container. A process that polls for long takes more of its senders' updates than before, though on disk.
Beside one that polls, the senders stall for 2 s at each doubling.

**Given up where there is none.** If that folder is in memory, or the file has had its share, the old rates apply to memory. A loop that waits for a clock makes the same calls as one that waits for its sender's word.
The first needs nothing to be kept, the second all, and there is nowhere else to keep it: a plain call may not run handlers or change a part, as the first fix of bug 38 showed. So a limit hangs the second,
and without one the first grows. The fix of bug 38 stays, because the documented loop hung without it. `known_bugs.169-closed_loop_sets_updates_aside` and `169-bystander_slows_the_loop` show this, with `TMPDIR` in memory.
