# Bug 17: a struct whose field was widened was restored as garbage

**How it showed.** A program was built again with a wider counter in its struct, and went on from the old directory.

**Cause.** A commit's label stood only for the names of the types.

**Fix.** It now also stands for sizes and alignments, and for the types of a plain struct's first 64 fields, which
`layout.hpp` learns by initialising one. So a field that grows into padding is found too. C++ can't show the names of
fields, the widths of bit-fields, or the fields of a class with a constructor.

**Test.** `state.cases.Strangers`, and the units `Layout`.

**Cost.** Commits are in format 2. One of format 1 has no sizes to compare, so it is refused with a clear error and left
as it is.
