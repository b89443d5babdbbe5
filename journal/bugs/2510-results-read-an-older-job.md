# Bug 2510: `Results` chose an unnamed commit over a newer one with a name

**Found by** a model that tested as a new user.

**How it showed.** A trial without a name, and then the real job with one, committed to `saved`. `Results("saved")` gave the trial's counts.

**Cause.** The refusal of several commits was skipped if one lay in the directory itself, since that had no other path.

**Fix.** It is refused too. The path `saved/.` chooses it, and the message lists that.

**Test.** `Reading.test_also_if_one_has_no_name`. **Cost:** a reader of such a directory must add the dot.
