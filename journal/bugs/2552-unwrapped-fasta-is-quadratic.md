# Bug 2552: a chromosome on one line took quadratic time

**Found by** a model that tested Relay as a new user.

**How it showed.** 240 million bases in gzip took 150 s, against 3 s if wrapped.

**Cause.** Every slice searched on to the line's end, three times.

**Fix.** The search for a share's first line ends with the share, which is then empty.

**Test.** `test_a_line_may_span_many_slices` checks the reads. The time was checked by the finder's script.
