# Bug 1038: a slice that was refused a descriptor or a thread aborted the job

**Found by** an independent check of the fix of bug 816.

**How it showed.** One process met a limit in `make`, in C++ or in Python. All got `aborted`, and the commits in memory were gone.

**Cause.** The state and the Python package each had a shorter list of lacks than the rest.

**Fix.** The state goes by `os::lack_behind`, and Python has one function with the same errors.

**Cost.** None.

**Test.** `python.test_troubles`, and `state.cases.Restores`.

The first C++ test threw in a body, and passed without the fix. `test_also_in_a_slice` fails without it.
