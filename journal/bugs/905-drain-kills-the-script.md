# Bug 905: a drained launcher killed its ranks' scripts after 3 s, and exited with 0

**Found by** an independent check of the operator's tools.

**How it showed.** A script that copied files after its program was cut short, whatever `--exit-timeout` was.

**Cause.** All children of a drained host got the time that is meant for spares, and a drained rank counted as ended well however
it ended.

**Fix.** Members get the exit timeout. If one has to be ended, the launcher fails.

**Cost.** None.

**Test.** `launcher.test_after_a_drain`.
