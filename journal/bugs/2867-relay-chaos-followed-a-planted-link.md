# Bug 2867: `relay-chaos` followed another user's link

**Found by** reading, after [bug 896](896-statistics-follow-a-planted-link.md). Its records went wherever a link in a folder such as /tmp led.

**Cause and fix.** Its two directories did not go through `place_of_output`, and now do. That costs nothing.

**Test.** `encryption.planted`.
