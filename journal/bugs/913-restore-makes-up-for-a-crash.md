# Bug 913: a restore alone made up for a crash

**Found by** an independent review of open faults, as what [bug 891](891-regroup-without-work.md) left.

**How it showed.** Under `--checkpoint-dir`, a rank was killed in the second of three phases. The others regrouped, restored, broke out
of `phases(3)` and left, and `relay run` exited with 0. Without a directory, their `leave()` fails.

**Cause.** Any epoch after a regroup made up for the loss, and a restore runs epochs.

**Fix.** The program has told Relay where its phases end. When it is handed a phase, and the generation has seen no progress yet, the
generation's epochs so far no longer count (`Process::note_pending_phase`).

So it is when a restore brings back fewer phases than this process has tried to commit, unless `State::run` or `phases()` then finds none left.

**What is left.** If the survivors hear of the crash before they call `commit()`, nothing says that another was due.
`known_bugs.913-bare_restore_passes_for_the_rest` shows it. These two make the same calls, if a rank is killed after the first commit:

| The run that is right | The run that gives up |
|---|---|
| It has one phase, and then a barrier, which fails. It regroups, restores, finds `phase()` at its end, and leaves. | It has three phases with barriers between them, of which the first fails. It regroups, restores, and leaves. |

Never to count a restore would fail the first. A program that names no end must give its own exit code.

**Cost.** A script that leaves at once after such a restore, runs no further epoch and is outside `run_with_recovery`, has failed.

**Test.** `python.test_exit_code`.
