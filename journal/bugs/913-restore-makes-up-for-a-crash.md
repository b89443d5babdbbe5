# Bug 913: a restore alone makes up for a crash (open)

**Found by** an independent review of open faults, as what [bug 891](891-regroup-without-work.md) left.

**How it showed.** Under `--checkpoint-dir`, a rank was killed in the second of three phases. The others regrouped, restored and left,
and `relay run` exited with 0. Without a directory, their `leave()` fails.

**Cause.** Any epoch after a regroup makes up for the loss, and a restore runs epochs.

**Fix.** None was found. The program makes the same calls as one whose last phase was already committed.

**Cost.** None so far.

**Test.** `known_bugs.913-restore_makes_up_for_a_crash`, expected to fail.
