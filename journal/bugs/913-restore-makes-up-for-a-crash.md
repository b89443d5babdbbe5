# Bug 913: a restore alone made up for a crash

**Found by** an independent review of open faults, as what [bug 891](891-regroup-without-work.md) left.

**How it showed.** Under `--checkpoint-dir`, a rank was killed in the second of three phases. The others regrouped, restored, broke out
of `phases(3)` and left, and `relay run` exited with 0. Without a directory, their `leave()` fails.

**Cause.** Any epoch after a regroup made up for the loss, and a restore runs epochs.

**Fix.** After a restore, the generation's epochs so far no longer count (`Process::note_phases_left`). They do if `State::run` or `phases()` then finds no phase left
in any store that the generation has restored. A later epoch counts as before. A commit, or a finished phase of `run_with_recovery`, counts whatever follows.

**An attempt that failed** discounted a bare restore only if it fell short of a commit that the process had tried. Survivors that heard of the crash in a barrier had tried none.
An independent check of the core then found two more forms: a restore that commits half a resumable phase counted as progress, and a second store's restore counted again.

That attempt was meant to spare the first of these two runs, which make the same calls:

| The run that is right | The run that gives up |
|---|---|
| It has one phase, and then a barrier, which fails. It regroups, restores, finds `phase()` at its end, and leaves without the barrier. | It has three phases with barriers between them, of which the first fails. It regroups, restores, and leaves. |

The promise is only about the exit code 0, so both now fail, as both do after a bare regroup.

**Cost.** A program with its own loops of regroups and of commits fails if it runs no epoch after its last restore. A barrier at its end mends that.

**Test.** `python.test_exit_code`.
