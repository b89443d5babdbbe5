# Bug 1363: `--restart` did not replace a script that ended of a `MemoryError`

**Found by** a comparison of the clients.

**How it showed.** The job went on with one process less. A C++ program that lets `bad_alloc` escape is replaced.

**Cause.** Python exits with 1 and no signal, and nothing told the launcher of the shortage.

**Fix.** A script that leaves for want of memory, descriptors or threads notes that it has starved. As in C++, it is replaced if it has seen progress.

**Test.** `python.test_troubles`.
