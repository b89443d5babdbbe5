# Bug 812: a replayed slice ran on long after a failure

**Found by** an independent check of the committed state.

**How it showed.** A regroup waited 11.6 s for slices that should have ended after 2 s.

**Cause.** The brake counted only the updates that were sent, looked once in 1,024, and asked the `Updates`, which hear of a
failure only when they send.

**Fix.** It counts skipped updates too, asks the job, and looks oftener while updates are slow.

**Cost.** A decrement for each update. It was not timed.

**Test.** `state.cases.Restores`.

**An attempt to break it** began a slice with a quick burst, after which the brake looked only once in 1,024 slow updates. It no longer counts, and reads the ledger's flag at each update instead.
