# Bug 243: the writer of the statistics waited 6 s for a paused process, not 5 s

**Found by** an outside check against the promises, at commit 65b7d43.

**Cause.** If another account came in its first second, it waited a second more before it asked for the rest, and took only one of the two off its patience.

**Fixed.** It takes both off. As before, it asks for none while accounts keep coming.

**Test.** `launcher.test_endings`, `test_a_paused_rank_is_given_up_in_time_if_another_has_handed_in`.

**Cost.** A process that is asked then has 3 s to answer, not 4 s.

**Attempt to break it.** Beside a paused rank the writer left after 5.14 s, and a rank that woke after 4.5 s was still counted.
