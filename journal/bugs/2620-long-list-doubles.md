# Bug 2620: a long list of wide elements takes twice its size

**Found by** a model that tested the containers.

**How it shows.** A very long list takes twice its size while it grows, if its elements have over 64 bytes or its key over 32. Appends to other keys in a regular pattern can do the same.
A list of 576 MiB took 1,151 MiB.

**Not mended.** The cause comes from reading, and no fix has been tried.
`ArrivalApplier::apply` calls `pack_if_long` only for short items, and only for each batch's first key. It should do so whenever a vector must grow.

**Case.** `tests/known_bugs/memory/long_list_doubles.sh`.
