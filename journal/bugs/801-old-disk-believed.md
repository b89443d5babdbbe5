# Bug 801: a newcomer's old disk undid confirmed commits

**Found by** independent checks of the known faults and of the operator's tools.

**How it showed.** Left alone, a newcomer went on from an old copy of the directory: with `may_start_afresh`, for a second `Checkpoints`,
or after a drain. On the right directory it was refused. With a read-only directory it aborted a healthy job.

**Cause.** One counter of the process stood for the proof of all its directories, a hand-over set it, and an option skipped
the check. Rank 0 decided whether the directory was read-only, whoever it was.

**Fix.** Each store has its own proof. The claim is renamed when a newcomer is admitted, and only that name proves a new host's
directory. The process with the best proof claims and decides. A newcomer that cannot write is dropped. See [entry 800](../800-which-store-is-it.md).

**Cost.** A rename at each admission. A job that only reads makes no claim, so new hosts alone are refused there.

**Test.** `launcher.test_catching_up`.
