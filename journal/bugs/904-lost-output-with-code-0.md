# Bug 904: `relay status` and `relay plan` exited with 0 on a full disk

**Found by** an independent check of the guards against strangers and bad input.

**How it showed.** The output was empty, and there was no message.

**Cause.** Nobody checked the last flush.

**Fix.** `main` checks it for every subcommand.

**Cost.** None.

**Test.** `insight.stats_paths`.
