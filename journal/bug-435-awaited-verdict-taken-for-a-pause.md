# Bug 435: a process that awaited a verdict was named for a pause

**Found by** a tester of the core.

**How it showed.** With a pause limit, a process called `abort` and returned to `run_with_recovery`, while a cut held up the verdict for longer than the limit. It was named, and told `excluded` where the others got `aborted`.

**Cause.** That wait slept without showing that it was inside Relay. So did the one after an error in a `State`.

**Fix.** Both now share one wait, which shows it.

**Test.** `cluster.cuts.AwaitedVerdict`. The `State`'s use has none of its own. **Cost.** None.
