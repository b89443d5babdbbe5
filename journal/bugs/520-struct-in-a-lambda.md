# Bug 520: Clang's number for a lambda is in a label of format 2

**Open.** The commit is refused and left whole. `tests/known_bugs/state/struct_in_a_lambda.sh` shows it.

Formats 1 and 2 hold a hash of each type's mangled name. Clang calls a lambda or an unnamed type without linkage `$_N`, and counts in
the order in which it happens to mangle them. So the name of a struct inside a lambda depends on what else the file has, and on Relay's headers.
The release of format 2 refused its own commit after an unrelated lambda was added. In the case, a second stored struct has an unnamed enum,
and the lambda's number differs between the releases. Without that enum a like program opened its commit.

Only the hash is stored, so a mend would have to try numbers until one fits, or take the user's word. Format 3 leaves such names out.
