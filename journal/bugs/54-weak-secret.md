# Bug 54: weak and readable secrets were accepted

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** `relay run` took a secret file of mode 666, and the secret "a". Its own advice left out the umask.

**Cause.** It checked only that the secret was not empty.

**Fix.** It refuses a file with any permission for its group or for others, and a secret of fewer than 12 characters.
Each error has the command that makes a good one. Length is all that can be checked: it does not show that a secret is
random.

**Test.** `test_a_secret_that_is_short_or_open_to_others_is_refused` in `launcher.test_many_hosts`.

**Cost.** Jobs with such secrets no longer start.

**Attempt to break it.** The case passes, and so do the modes and lengths that were tried. Reading found nothing.
