# Bug 8: Python's `state.values` lost what was put into it

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A name for `state.values` that was taken before `phases()` was never committed, and
a dict with integer keys came back from a loss with strings for keys. Both gave wrong totals.

**Cause.** `restore()` replaced the dict, and nothing checked that JSON gives back what it was given.

**Fix.** A restore refills the dict, and the lists and dicts in it, in place. The keywords of `State` are
copied, so that it can't overwrite a list of the caller's. Tuples, and dicts with keys that are no strings, are written as
marked JSON objects and come back as they were. Refusing them was tried first, and stopped programs that were right. Subclasses such as `Counter` raise `TypeError`.

**Tests.** `python.test_state`: `test_names_for_the_values_outlast_a_restore` and
`test_values_come_back_as_they_were_or_are_refused`.

**Cost.** A commit walks its values in Python. Older commits are read as before; an older build would not understand the two marks.
A dict came back in the order of its keys, until [bug 310](310-dicts-change-their-order.md). A commit also walks the keywords of `State`. A program that keeps one list in two places, or changes a
keyword's original, now gets an error even where no harm would have come of it.

**Attempt to break it.** One list in two places of `values` gave another answer after a restart, and changes to a list that was given as a keyword were never
committed. A commit now raises `TypeError` for the first and `MisuseError` for the second. Keeping the caller's own list would not do: a retry before the first commit would start
from what the failed try had left in it. `test_a_list_that_a_restore_would_cut_loose_is_refused` shows both.

A second attempt found right programs that were refused: a keyword's list that is filled before the restore, or is also stored in `values`. Those work again
(`test_a_keyword_may_change_if_nothing_is_cut_loose`). A list that is in two places and never changes is still refused, since nothing shows that it never will.
