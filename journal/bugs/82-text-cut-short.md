# Bug 82: a refused allocation cut a file's name short

**Found by** the simulator of committed state, in the test `sim.state.no_memory_with_directory`.

**How it showed.** In `sim.state.no_memory_with_directory`, a process wrote its shards under a wrong name and carried
on.

**Cause.** `concat()` uses a stream, which swallows `std::bad_alloc`.

**Fix.** The stream passes the exception on.

**Test.** `sim.state.no_memory_with_directory`. Before the fix, 166 of 7,284 such runs of seed 29 broke a promise.

**Cost.** None.
