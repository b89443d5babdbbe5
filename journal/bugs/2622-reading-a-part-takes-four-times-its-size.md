# Bug 2622: reading a changed part takes over four times its size

**Found by** a model that tested Relay as an operator.

**How it shows.** `Results` and `relay inspect` take up to 5.5 times a part's size to read it, if it was saved as changes. The manual says twice.
A map's part of 122 MiB took 533 MiB after four phases that each touched a tenth of it.

**Not mended.** The cause comes from reading, and no fix has been tried.
`PartBuilder` holds the first piece, a whole copy, and 56 to 80 bytes for each change. It should apply changes of fixed size in place.

**Case.** `tests/known_bugs/memory/reading_a_part_takes_four_times_its_size.sh`.
