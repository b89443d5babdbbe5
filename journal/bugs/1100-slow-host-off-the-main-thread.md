# Bug 1100: a starved host went unnamed if the program worked in another thread than the main one

**Found by** an independent check of the fix of bug 907, which caused it.

**How it showed.** The program's loop ran in a `std::thread`, on a host that got an eighth of its core. Nobody was named in 30 s.

**Cause.** The kernel counts the wait for a core by thread, and only the main thread's was read.

**Fix.** All threads are read, and between two looks the one counts that waited longest. A sum was rejected on paper: eight threads that share one core
for a fifth of the time would pass for a process that always wants a core, and seldom gets it.

**Cost.** One read in `/proc` for each thread, with each pace. The wait of a thread that begins and ends between two looks is not seen.

**Test.** `DeniedTime.CountsAWorkerWhileTheMainThreadSleepsAndIsNoSum`.
