# Bug 85: `RELAY_STATS=/dev/stdout` emptied the log

**How it showed.** With the standard output appended to a file, what that file held was gone. It is a twin of bug 5.

**Cause.** The link was opened again, with truncation.

**Fix.** A path that leads to the standard output or error is appended to.

**Test.** `insight.stats`.

**Cost.** None.
