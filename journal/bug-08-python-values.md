# Bug 8: Python's `state.values` lost what was put into it

**How it showed.** A name for `state.values` that was taken before `phases()` was never committed, and
a dict with integer keys came back from a loss with strings for keys. Both gave wrong totals.

**Cause.** `restore()` replaced the dict, and nothing checked that JSON gives back what it was given.

**Fix.** A restore refills the dict, and the lists and dicts in it, in place. The keywords of `State` are
copied, so that it can't overwrite a list of the caller's. The constructor, a restore and a commit raise
`TypeError` for what would come back as something else: keys that are no strings, tuples, and subclasses of
`dict` and `list`.

**Tests.** `python.test_state`: `test_names_for_the_values_outlast_a_restore` and
`test_values_that_would_come_back_changed_are_refused`.

**Cost.** A commit decodes its values once more. A tuple, which used to become a list, is refused. The
format is the same, so what is kept is still values and not identities: one list that is in two places comes back as two equal ones.
