# Bug 1545: Python's collectives altered a list of times in different units

**Found by** an independent check of the clients.

**How it showed.** `broadcast` of a list with a time in nanoseconds and the date 9999-12-31 gave a date in 1816, with no error.

**Cause.** NumPy gives such a list the finest of its units, and wraps round. Relay compared the members with the result only for floats and texts.

**Fix.** Each member of another unit is converted back and compared. One that differs raises `ValueError`, and so does a number or a duration among dates.

A later check found the same in the fields of records, which are now compared too. That change walked through a `memoryview` of records, which Python can't do, and refused a field of NaT without a unit, which is taken outside a record.

Other sequences, such as a `deque` or any class with `__getitem__`, still hid far dates and masks. They are now a `TypeError` at every depth. Whatever NumPy takes whole, by a buffer or `__array__`, is first made an array, so the checks see only lists and arrays.

**Cost.** A time within one unit of the earliest in nanoseconds is refused needlessly. About 1.5 µs for each member of a list of times. An array costs nothing.

**Test.** `python.test_collectives`, in `test_members_of_lists_come_back_exactly_or_are_refused`.
