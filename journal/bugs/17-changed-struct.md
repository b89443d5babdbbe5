# Bug 17: a struct whose field was widened was restored as garbage

**Closed** since by [a rule](../93-listed-fields-and-labels.md), which replaces what is told here.

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A program was built again with a wider counter in its struct, and went on from the old directory.

**Cause.** A commit's label stood only for the names of the types.

**Fix.** It now also stands for sizes and alignments, and for the types of a plain struct's first 1,024 fields, which
`layout.hpp` learns by initialising one. Each element of a built-in array counts as a field. So a field that grows into
padding is found too.

A manifest also has an outline of each container's values (`outline.hpp`): whether they are all integers, and where their
padding is. Compilers tell that of any class, but not alike, so it is no part of the label, and counts only if one compiler
built both programs. It finds a private `int` that became a `float`, or a bit-field that grew into padding.

**Test.** `state.cases.Strangers`, and the units `Layout`.

**Cost.** Commits are in format 2. One of format 1 has no sizes to compare, so it is refused with a clear error and left
as it is.

**Attempt to break it.** 12 kinds of struct were edited, and 16 built with GCC and Clang. Values with a `_Float16`, a
wide vector or a forwarding constructor no longer built, even without a `State`. They do again: the probe stops at
a constructor that takes anything. An edit after a `char[64]` went unnoticed, since there were only 64 probes. There are now 1,024,
and a `std::array` of any size needs none. The units `Layout` have these.

A second attempt, with 49 types, found two more faults. A field whose class has an explicit constructor template, or one
that takes an lvalue, did not build: the probe gives a reference that is not const, which the template matches better
than the copy constructor. The probing now stops at such a field too. A const reference was tried first, but GCC and
Clang then gave different labels. A template that is constrained to accept its own class and not an empty struct is
still chosen. And a built-in array of 200 optionals took minutes to compile, so the probing now stops at a struct's
ninth optional. An edit from there on is missed if it keeps the size. The units `Layout` have both faults.

**A try that failed.** A plain struct was made on the heap with 1 in each integer field, and a digest of its bytes went into the manifest. That found
a border between bit-fields that had moved, and edits in a struct over 16 KiB. But it failed sound programs, so it was undone. A field that no probe can
fill keeps its default initializer, and with `Id maker = getpid()` a binary refused its own directory. A struct with a flexible array member no
longer compiled, even without a `State`. And a struct of 8 MB took 7 s for each container that was made.

**Given up.** An edit that keeps the size, the alignment and the outline is missed in a class with a constructor or private fields,
in the width of a bit-field, in a struct over 16 KiB, after the 1,024th field, and from a field on whose class has a
constructor template that takes anything. So is a swap of two fields of one type. C++20 shows fields in only two ways.
Initialising needs an aggregate, and can't get past such a template without compiling its body, which is what broke
sound programs. Structured bindings need public fields and their number, and where they don't apply, the error can't be
caught. Neither shows names or widths. The two limits could be raised but not removed, since every container pays for
them in stack and in time to compile. A digest of the program's file would see every edit, but would refuse every
program that was built again, as after the fix of a crash. For a class whose private `int` and `float` trade places, every trait
and every constant that can be asked for without a field's name is the same before and after, and so may be the saved
bytes. No check in the library can tell those two programs apart. `known_bugs.17-edit_inside_a_class` shows that edit.

**A further attempt to break it.** The script's commit is not misread, and the outline compiles for 57 odd types with both
compilers. By reading, only one compiler's outlines are compared, and no false refusal was found; resuming under other flags
was not run.

**A third attempt to break it.** The script's commit is not misread, and about 700 random structs kept their labels. All that it found were the
faults of the try above. A mend of [bug 33](33-changed-slice.md) then let an edited class of 65 to 256 bytes pass; outlines are now made as before it.
Behind a padded array of over 64 bytes, GCC 12 tells the wrong bytes for padding, but always the same, so that refuses no sound program.
