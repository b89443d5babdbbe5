# Check: stored types, twins and old formats

An independent check of commit aea2f10d, by a model that had written none of it. The edits and the lists of fields below were made from the documents and
the tests' sample program alone, the others after reading the source. The old releases were 149963b (format 1) and bba8e21 (format 2), the compilers GCC 12 and Clang 14.

## Tried

| What | Result at aea2f10d |
|---|---|
| 25 edits of a stored type, with each compiler: swapped fields, bit-fields, bounds, signs, units, nested structs, versions | All 50 refused |
| 33 unedited types, from formats 1 and 2 with each compiler, and from formats 2 and 3 from GCC to Clang | All opened |
| 24 unusual or wrong lists of fields | Each of the 11 wrong ones was refused, 6 by the compiler and 5 at the restore |
| Half a resumable phase of each format, with 11 pairs of key and argument, resumed by 1 to 5 processes, a third of them through another loss | 44 of 44 exact |
| `relay-kmer` checkpoints of both old formats, k from 15 to 63, at other sizes, half with `--clean` and a kill | 16 of 16 gave the old unitigs |
| Python directories of both old formats | **Format 1 refused** |
| Unnamed types, packed structs, and a class whose padding moves | **Three finds** |

After the mends, an old job was killed whole at a random time and the new one twice more, at random sizes. 40 of 40 ended exact, and no phase went back.

## Found and mended

1. **No Python directory of format 1 with signed counters opened**, and the default dtype is signed. That release kept them as unsigned. No test had a directory of Python's.
2. **Wrong answer.** A class was edited from `{char; int}` to `{int; char}`, and its commit of format 2 opened with the old bytes. The release that wrote it refuses that. Its check is back, with the test that had been deleted.
3. **Format 3 had names that compilers number**, such as `._anon_190` and `$_3`. A struct with an unnamed enum was refused by the other compiler, and with GCC after an unrelated edit. Such names are left out.
4. **A packed `long double`** had 80 bits with GCC and 128 with Clang, since GCC's copy of it lacks the padding.
5. The documents promised that all types of `std::chrono` need no list, and gave a local struct with a base class no way to a `layout_version`.

Of the other changed tests, one had been deleted though its logic lives: a label that stays may be given to another container too. It is back, with unlike containers.

## Left

- [Bug 520](../bugs/520-struct-in-a-lambda.md).
- A container of a struct without a list compiles, and is refused at the restore, since a directory is chosen at run time.
- A `State`'s own values have no names, so two of one type can trade places. The manual says so.
- `RELAY_FIELDS` in a `typedef struct {...} Name;` does not compile with Clang, whose message says to name the struct.

Not tried: twins beyond reading their code and tests, several hosts, network file systems, libc++, other processors, and the sanitizers.
