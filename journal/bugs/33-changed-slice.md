# Bug 33: a slice that changed was noticed only sometimes

**Closed** since by [a rule](../93-listed-fields-and-labels.md), which replaces what is told here.

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** By reading: only a slice that became shorter in the round that failed was noticed.

**Cause.** The receipts had only counts, and rounds that were done had none.

**Fix.** An owner keeps a digest of each slice's updates in their order, and a maker one of those that it skips. Each
side sums them, and the totals are compared before the commit. A digest in each receipt would have needed receipts for
all rounds. Padding is left out, since equal arguments can differ there and a false alarm would end a sound job. The
compiler tells which bytes those are: GCC by `__builtin_clear_padding`, and Clang as they are no constants after a cast to
the type and back. Optionals, variants and arrays are digested by what they hold.

GCC and Clang find different bytes in some types, and a job that mixed them failed as `misuse` after a loss. So arguments
other than numbers have the upper half of the totals to themselves, and each owner leaves a note of its method among its
receipts. If any two methods differ, only the lower half is compared, which has the keys and their order.

**Test.** `state.cases.ChangedSlices`, and the units `Digest`. The simulator's planted gaps and repeats are now caught by this check before they
can give wrong contents, so `sim.state.catches_gap` and `catches_repeat` look for its message.

**Cost.** A multiplication for each word of each update of a resumable phase, and one more epoch after a loss.
`relay-bench --resume` on 4 processes of a loaded machine took 19.2 to 22.6 s of CPU time, against 19.0 to 20.7 s
before. Arguments must now be equal in their bytes: a program that leaves old letters in the unused end of an array used
to get the right answer, and now fails as `misuse` after a loss. A change in such an argument is missed once in 2^32. A phase with
such arguments that the version before has left half done in a directory can't be resumed: its receipts have no note,
so a difference is reported as the work of an older Relay. The directory keeps that half.

**Attempt to break it.** 36 runs with large tables, two losses and replacements gave no false alarm. A change in a
struct with a `float` went unnoticed, since the whole argument was left out. Now only its padding is
(`state.cases.ChangedSlices`, and the units `Digest`). Equal words with other unused bytes were taken for a breach. No
digest can tell that from one, so the message and the documents now speak of bytes.

**False alarms that the fix caused.** GCC 12 clears the padding of an array of over 64 bytes in a loop, and then clears the wrong bytes for the
fields behind it. So equal slices of `{Point p[8]; int; char; double;}` failed as `misuse`, and some changes passed. In a union GCC makes no
such loop, so the argument is now cleared as the only member of one (the units `Digest`). That costs a store in the program's code for each piece of padding, and
above 1 KiB those are not optimised, which would take long. Half a phase with such arguments from the version before has another method, so only its keys are compared.

**A try that failed.** The fields of a plain struct with an optional, a union or a pointer were found by making it with chosen bytes in one
field at a time, and each was digested by its own rule. That noticed the change of the case below. But it read offsets from bytes whose padding
GCC had cleared, and equal slices of a struct with nine optionals failed as `misuse`: 10 of 572 random structs did, against 3 before. It shared
its samples with the try at [bug 17](17-changed-struct.md), which failed other sound programs, and Clang can't make them at all. A false alarm ends a sound
job, while a missed change needs a wrong program, so it was undone. It was not run again with the union above.

**Given up.** A struct that has padding or floating-point numbers is left out if the compiler won't cast it in a
constant: if it has a union, an optional, a pointer or a `long double`, or no `constexpr` constructor. Clang 14 also
leaves out bit-fields and vectors, and the padded parts of a large struct. Its key and its place in the order still count.
Nothing in the bytes of a union says which are in use, so a digest of them would end sound jobs, such as one that sends
empty optionals. `__builtin_clear_padding` keeps all bytes that any member uses, so it is safe only where the cast has
shown that there is no union, and a cast that fails does not say why. Reaching an optional inside a struct needs
structured bindings, whose errors can't be caught, so sound programs would no longer build.
`known_bugs.33-change_inside_an_optional` shows it.

**A further attempt to break it.** 16 kinds of argument (padding, bit-fields, vectors, `long double`, optionals, variants, unions,
4.8 KB) with other garbage after the loss gave no false alarm with GCC, Clang or two mixes of them. Of 57 odd types, only variants
with a volatile member no longer compiled. They do again, and their contents are left out like a union's. Half a phase from the
version before failed as `misuse`, and now gets a message of its own (`state.cases.ChangedSlices`).

**A third attempt to break it.** Structs with a padded array of over 64 bytes gave false alarms or hid a change, most of them through the try above, and
some before it. Both are mended as described: of 1,322 random structs none now gives a false alarm, and in 228 the bytes that are kept are just those that the cast finds.

**A fourth attempt to break it.** Half a phase with a padded array of over 64 bytes was resumed from the version before, by it, and by this one alone, with no false alarm. But the
union had changed the outlines of [bug 17](17-changed-struct.md), and the mark that set older ones aside let an edited class of 65 to 256 bytes pass. Outlines are now made without the union, just as
before, so the same commits are taken and refused as before (the units `Outline`).
