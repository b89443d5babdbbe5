# Bug 2618: C++ can't read what Python has committed with padding

**Found by** a model that tested the clients and libraries.

**How it shows.** C++'s `Results` refuses a container whose keys or values Python has padded, such as `S20` or `uint16`. Python gives `long double` and 128-bit integers as raw bytes.
It throws `MisuseError`, with a description that no C++ type has.

**Cause.** `description_of` in `_layout.py` records the padding, and `Results::find` compared the texts.

**Fix.** `can_read_as` in `src/results/padding.cpp` accepts the type inside the padding, a struct of any name for a record with the same fields, and C++'s names for what Python records by NumPy's. The reader drops the padding, for Python too, so `open_as` also takes the dtype that was given to the container.
Python gives `long double` and `_Float16` as NumPy's. NumPy has no integer of 128 bits, so one is a row of two words, as such a key is.

**Tests.** `test_cpp_reads_what_is_padded_by_its_own_types` and `test_the_longest_numbers_are_numbers` in `tests/python/results_test.py`. **Cost:** a script that took those numbers as `V16` now gets another dtype with the same bytes.
