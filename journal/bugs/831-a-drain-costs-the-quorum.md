# Bug 831: while a drain waits, one lost host of three ends the job

**Found by** an independent check of the operator's tools.

**How it showed.** `relay drain h2`, and h0 was killed before the phase had ended. h1 and h2 held every copy, and were refused their regroup.

**Cause.** The ruling on a notice took the leaver's vote, although it was alive and would stay for the rest of the phase.

**Fix.** That set, `departing`, is gone. A leaver votes until its farewell. The simulator no longer excuses a refusal by drained nodes, and a notice no longer turns its `check_job_goes_on` off.

**Cost.** A leaver that is killed before it has handed over counts against the rest, like any lost host. The test of the opposite, in which two leavers of three hosts were killed, went with the rule. The protocol changes.

**Test.** `test_a_leaver_keeps_its_vote_until_it_has_gone` in `tests/launcher/test_notice.py`.
