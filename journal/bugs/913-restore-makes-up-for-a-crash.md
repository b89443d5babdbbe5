# Bug 913: a restore alone made up for a crash

**Found by** an independent review of open faults, as what [bug 891](891-regroup-without-work.md) left.

**How it showed.** Under `--checkpoint-dir`, a rank was killed in the second of three phases. The others regrouped, restored, broke out
of `phases(3)` and left, and `relay run` exited with 0. Without a directory, their `leave()` fails.

**Cause.** Any epoch after a regroup made up for the loss, and a restore runs epochs.

**Fix.** The program has told Relay where its phases end. When it is handed a phase, and the generation has seen no progress yet, the
generation's epochs so far no longer count (`Process::note_pending_phase`).

**Not done.** Never to count a restore would fail a right run: a loop of the program's own whose last phase was committed just before
the crash calls `restore()`, `phase()` and `leave()`. So does one that gives up. A program that names no end must give its own exit code.

**Cost.** A script that leaves `phases()` at once after a restore, runs no further epoch and is outside `run_with_recovery`, has failed.

**Test.** `python.test_exit_code`.
