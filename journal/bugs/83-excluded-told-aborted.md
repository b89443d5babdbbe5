# Bug 83: a process that was named could be told aborted

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** By reading, and then in a unit test: if one process aborted while another was named, that one got
`aborted`, though `excluded` comes first among the reasons.

**Cause.** `verdict_for()` gave `excluded` only in place of `lost`.

**Fix.** It does so for any reason, and keeps the message of the others' error.

**Test.** `Assessment.OneThatIsNamedIsToldExcludedEvenIfAnotherHasAborted`.

**Cost.** None. A process that is cut off, and aborts before it can hear that it was named, is still told of its own
abort.

**Attempt to break it.** 8 nodes were frozen in the midst of commits to a directory, and all were told `excluded`, as
they were before the fix. The change itself was only read, and no fault was seen.
