# Bug 53: `--max-memory 300M` reached 520 MiB

**How it showed.** A commit of the counters went far past the limit.

**Cause.** Nothing checked during commits, sorts or the formatting of output.

**Fix.** Sorts and long loops attend. During a call of a `State`, a thread makes the check every 5 ms. When it fails,
the thread lowers `RLIMIT_DATA`, so the next large allocation is refused and the call ends. The same run now stopped at
329 MiB. One allocation that is filled at once, as when a table doubles, can still pass the limit by its size.

**Test.** `kmer.errors.Exhaustion`.

**Cost.** A thread during those calls, and a counter in each comparison of a sort.

**Still open.** The limit can be passed by one allocation, or by what is filled between two checks. `RLIMIT_DATA` at the
limit from the start would stop that, but it counts pages that are mapped and never touched, so it would refuse runs
that fit. A hard limit needs a control group. `known_bugs.53-one_allocation_passes_the_limit` shows it.

**Attempt to break it.** Ten limits from 100M to 520M, in counts, commits and unitigs, each gave one message, at most
12% over the limit.
