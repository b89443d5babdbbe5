# Stored structs list their fields, and like containers have labels

## The problem

Three known issues gave wrong contents with `done`: an edited struct restored as garbage
([17](bugs/17-changed-struct.md)), a changed slice that passed for the same ([33](bugs/33-changed-slice.md)), and two
like containers that traded updates ([34](bugs/34-like-containers.md)). Each had been narrowed several times by guessing
more about a type: probes in its initialiser, casts in constants, `__builtin_clear_padding`. Each of those entries ends with
an argument that no guess can close it. Only the program knows, so now it says.

## Fields

| Option | Why not, or why |
|---|---|
| Guess more | Every try broke sound programs, and two classes can be alike in all that C++20 shows. |
| A version number for each type | Nothing checks that it was raised. It is kept only for types that can't have a list. |
| A list with `std::tie` | A bit-field does not bind, so a directory that has one could never be opened again. |
| **A list that hands the fields to a visitor** | Takes bit-fields and private fields. A structured binding of the same names makes the compiler count them. |

A commit has each type as text: names, types, and places in bits. So a refusal shows the difference, and a swap of two
fields of one type is seen, which no guess could do. A bit-field has no address. Its place is found by setting one bit of the
struct at a time and reading the field. A digest for a resumable phase walks the same list, so it has no padding and is the
same with GCC and Clang.

**Where it can't be a compile error.** A `State` finds its containers at run time, and `directory` and `is_scratch` are options at run
time too. To refuse at compile time, every container of structs would need a list, also in a program without a `State`, or a `State` would
have to be given its containers, and one that is forgotten is a new wrong answer. So values and resumable phases don't compile without
a list, and a container without one fails the first `restore()` with a directory, before that touches it.

**Types that can't have a list**: unions, pointers, fields in a base class, and other libraries' structs. Refusing them
would shut their old directories for ever. They have `layout_version`, which is the user's word. Their digest takes all bytes, so it may end a
sound job whose padding differs, but misses no change.

**Forms that a plain list lets through**, each with a test. A derived struct inherits its base's list and would pass with
a field missing, so the list must be the type's own. A static member or a global can stand in for a field and keep the count
right. That compiles, and is found when no bit of the struct changes it.

**Wrong guesses.** A structured binding in a static function was expected to shadow nothing. GCC agrees and Clang 14 does not, so
the macro has a pragma. With Clang the pragma is lost if the macro is itself a macro's argument.

## Labels

A second container with the types and the label of one that exists is refused where it is made. Sizes don't count, although processes compare
them too: a program would pass its tests, and be refused on the day when two sizes happen to be equal. Gathers are exempt, since two of one source answer alike.

That alone leaves a form. A commit does not record operations, so that another program can read it. `Array<int>` and
`Array<int, Combining<Add>>` are then different containers to the processes, and the same to a commit. So a `State` applies the
rule again to what it records. Refusing the pair where it is made would have stopped programs that keep nothing.

## What it costs

One process sent 100 million updates with a padded struct of 16 bytes through `run_resumable`. It was built with GCC 12 at `-O3`, and
run in turn with commit bba8e21, on a machine that was heavily loaded.

| | bba8e21 | With lists |
|---|---|---|
| CPU time an update, five runs | 26.0 to 27.9 ns | 18.0 to 19.0 ns |
| CPU time to build that program, three runs | 3.4 to 3.8 s | 4.5 to 4.8 s |

The digest reads three fields, where it used to copy the struct and clear its padding. The path of a plain update has not changed.
A source file with containers has the code that describes their types, also without a `State`, and the headers `<complex>` and `<bitset>`.
