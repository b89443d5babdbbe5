# Bug 2417: a misfit's notice lets hosts leave the job to untried heirs

**Found by** `launcher.test_catching_up`, once misfits handed over beside other notices. No release had this.

**How it showed.** Two hosts with SIGTERM left together with a misfit, and their only heir did not fit either.

**Cause.** Leavers waited for their heirs' trial only if all of them could.

**Fix.** A newcomer that must go no longer decides that for tried leavers.

**Test.** The same.
