# Bug 33: a slice that changed was noticed only sometimes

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

**Structs with an optional, a union or a pointer** were left out altogether, since the compiler won't cast them in a constant.
With GCC, the fields of a plain struct are now found by making it with chosen bytes in one field at a time (`fields.hpp`). Its numbers are
digested through a mask, and each other field by its own rule at its offset. Of 134 odd types, at `-O0` and `-O3`, none gave a new false alarm
with other garbage in its unused bytes. That costs a call for each such field, in resumable phases only. Half a phase with such arguments from the
version before has another method, so only its keys are compared.

**Given up.** Nothing in the bytes of a union says which are in use. A program that sends the same short member with other garbage
behind it, and one that sends another long member, give the same two sets of bytes, and only the first is sound. So a change in a union is
missed. So is one in a class with a constructor that the compiler won't cast, for it may hold a union, and a cast that fails does not say
why. Its fields can't be found: initialising needs an aggregate, and the errors of structured bindings can't be caught, so sound programs
would no longer build. Keys and their order still count. `known_bugs.33-change_inside_an_optional` shows it.

**Left to try.** Clang 14 can't clear padding, so it still leaves out the plain structs above, and bit-fields, vectors and the padded parts of
a large struct. Making the samples in zeroed memory would work only as long as the compiler leaves padding alone, which it does not promise.

**A further attempt to break it.** 16 kinds of argument (padding, bit-fields, vectors, `long double`, optionals, variants, unions,
4.8 KB) with other garbage after the loss gave no false alarm with GCC, Clang or two mixes of them. Of 57 odd types, only variants
with a volatile member no longer compiled. They do again, and their contents are left out like a union's. Half a phase from the
version before failed as `misuse`, and now gets a message of its own (`state.cases.ChangedSlices`).
