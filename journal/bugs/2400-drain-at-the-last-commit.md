# Bug 2400: a drain at the last commit drops that host's keys

**Found by** a model that tested the operator's tools.

**How it showed.** A loop of the program's own ended with `commit()`, at which a host left. The others wrote 691 of 1,000 keys and exited with 0.

**Cause.** That commit returned `done`, and only `run` and `phases()` looked again.

**Fix.** [The call fails](../2400-the-commit-at-which-hosts-leave-fails.md), and so does an attempt that ignores that. It costs no work.

**Test.** `state.drains.LastCommit`.
