# Bug 8: Python's `state.values` lost what was put into it

**How it showed.** A name for `state.values` that was taken before `phases()` was never committed, and
a dict with integer keys came back from a loss with strings for keys. Both gave wrong totals.

**Cause.** `restore()` replaced the dict, and nothing checked that JSON gives back what it was given.

**Fix.** A restore refills the dict, and the lists and dicts in it, in place. The keywords of `State` are
copied, so that it can't overwrite a list of the caller's. Tuples, and dicts with keys that are no strings, are written as
marked JSON objects and come back as they were. Refusing them was tried first, and stopped programs that were right. Subclasses such as `Counter` raise `TypeError`.

**Tests.** `python.test_state`: `test_names_for_the_values_outlast_a_restore` and
`test_values_come_back_as_they_were_or_are_refused`.

**Cost.** A commit walks its values in Python. Older commits are read as before; an older build would not understand the two marks.
What is kept is values and not identities: one list that is in two places may come back as two equal ones, and a dict comes back in the order of its keys.
