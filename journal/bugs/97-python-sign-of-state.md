# Bug 97: Python's signed counters were restored into unsigned ones

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** A commit of `int64` counters was accepted for `uint64`, and -1 came back as 2^64 - 1. The same held for 32 bits.

**Cause.** Both were one native type, so nothing in a commit told them apart.

**Fix.** Signed counters have native types of their own, with an addition that wraps. So processes that differ in the sign also fail as `misuse`.

**Test.** `python.test_state`: `test_counters_of_another_sign_are_refused`.

**Cost.** The module holds four more containers' code. Signed counters have other labels than before, on the wire and in a commit.

**Attempt to break it.** It held, and signed adds are as fast as before.
