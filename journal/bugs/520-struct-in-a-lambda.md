# Bug 520: Clang's number for a lambda is in a label of format 2

**How it showed.** The commit was refused, and left whole.

Formats 1 and 2 hold a hash of each type's mangled name. Clang calls a lambda or an unnamed type without linkage `$_N`, and counts in
the order in which it happens to mangle them. So the name of a struct inside a lambda depends on what else the file has, and on Relay's headers.
The release of format 2 refused its own commit after an unrelated lambda was added. In the case, a second stored struct has an unnamed enum,
and the lambda's number differs between the releases. Without that enum a like program opened its commit.

**Fix.** Only the hash is stored, so a restore that finds no match tries other numbers for each `$_N`, 262,144 combinations in all. That covers any number for one such
name, 512 for two, and 64 for three. Format 3 leaves such names out, so this accepts nothing that a later format would refuse.

**Cost.** A commit that is rightly refused takes about a second longer to refuse, if the program has such a type.

**Tests.** `state.formats.Clang`, and the unit test `OldNames`.
