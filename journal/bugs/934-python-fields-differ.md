# Bug 934: Python items of one size and different fields were exchanged

**Fixed.** A comparison of the manual with the promises listed it. A rank that sent `int64` to one that expected `float64`, or a record with its fields swapped, ended with `done`.

Only the size of an item was compared. Now a conveyor's label is made from its dtype's types, byte order, shape, names and offsets, with any label that is a string. A difference is `misuse` before an item passes.
A label that is a number is used as it is, so a job that mixes Python with C or C++ must now give `label=0`.

The test is `test_items_of_one_size_and_another_meaning_are_misuse` in `tests/python/conveyor_test.py`.
