# Bug 325: beside a hung rank, a replacement's launcher never ended

**Found by** someone attacking the fix of bug 322, which caused it.

**How it showed.** Of two hosts with a pause limit, one had a rank that hung, and the other's crashed and was restarted. Neither launcher ended. Before, the second did, with 137.

**Cause.** A replacement waited for as long as the job had a member. A hung one stays a member if no other member waits for it.

**Fix.** With a pause limit, that wait ends once the failure is older than twice the limit and the time for a recovery. That allows one pause before the first survivor asks, and one for which it waits. The launcher's usual time then runs.

**Test.** `launcher.test_recovery`, `test_and_after_the_pause_limit_if_the_only_survivor_hangs`.

**Cost.** If no survivor asks for a regroup in all that time, the job goes on without these replacements, as it did sooner before bug 322's fix. No survivor is ended.

**Left.** The hung rank's own launcher still waits, and so does one whose vote it needs (bug 135). Without a pause limit, a pause may last for ever, and so may the wait.

**Attempt to break it.** A replacement was ended while the survivors waited for it, if only their program knew how long they would wait. It now stays (`test_but_not_while_a_survivor_waits_for_replacements`).
Beside a hung rank, a launcher that was started again still waits, and since bug 383 so does one with a spare if nothing has failed. The hung rank's own launcher does too: that is bug 135.

**A second attempt.** If the launcher of a survivor that waits for replacements is then killed or stopped, and another rank hangs, the replacement's launcher waits with that rank's, as in bug 135.
