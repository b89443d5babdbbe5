# Bug 53: `--max-memory 300M` reached 520 MiB

**How it showed.** A commit of the counters went far past the limit.

**Cause.** Nothing checked during commits, sorts or the formatting of output.

**Fix.** Sorts and long loops attend. During a call of a `State`, a thread makes the check every 5 ms. When it fails,
the thread lowers `RLIMIT_DATA`, so the next large allocation is refused and the call ends. The same run now stopped at
329 MiB. One allocation that is filled at once, as when a table doubles, can still pass the limit by its size.

**Test.** `kmer.errors.Exhaustion`.

**Cost.** A thread during those calls, and a counter in each comparison of a sort.
