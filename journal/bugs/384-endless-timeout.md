# Bug 384: the longest timeout was refused as not above zero

**Found by** a tester.

**How it showed.** `join` with `JobOptions::timeout = milliseconds::max()` threw "must be above zero".

**Cause.** It overflowed as it became nanoseconds. So could `pause_limit` and `replacement_wait`.

**Fix.** All three are cut to 100 million seconds, the most that their variables take. An agent still goes by at most 49 days for the first two.

**Test.** `launcher.test_endings.EndlessTimeouts`. Its case for `replacement_wait` fails without the fix: the wait overflowed to none, and the survivor went on alone.

**Cost.** None.

**Attempt to break it.** Eleven runs with odd paths for the statistics, FIFOs and endless timeouts found nothing.
