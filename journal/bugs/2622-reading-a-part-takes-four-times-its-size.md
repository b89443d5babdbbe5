# Bug 2622: reading a changed part takes over four times its size

**Found by** a model that tested Relay as an operator.

**How it shows.** `Results` and `relay inspect` take up to 5.5 times a part's size to read it, if it was saved as changes. The manual says twice.
A map's part of 122 MiB took 533 MiB after four phases that each touched a tenth of it.

**Cause.** `PartBuilder` held the first piece, all changes with 56 to 80 bytes for each, and the result.

**Fix.** It merges the changes in whenever they take a third of the part's memory, and gives back the pages of the old entries as it passes them. That serves lists too, which could not be changed in place.
C++ frees the keys' bytes before it takes the values, and Python moves the elements of lists up where they lie.

**Test.** `test_a_part_with_many_changes_takes_at_most_twice_its_size` in `tests/python/results_test.py`. **Cost:** a pass over the part for each merge. A map with a sixth of its keys changed took 350 ns an entry for 180.
