# Bug 34: two like containers that are made in different orders swap their updates

**Closed** since by [a rule](../93-listed-fields-and-labels.md), which replaces what is told here.

**Found by** the review of commit 149963b that made the first list of bugs.

**Open** for containers without labels.

**How it shows.** One process makes `a` and then `b`, another `b` and then `a`, with the same types and sizes. Updates of `a` land in `b`, with `done`.

**Cause.** Containers are matched by the order in which they are made, and checked by their kind, types and size.

**Tried: the place of construction in the label.** `Array` took its caller's file and line as default arguments. With two processes:

| Program | Outcome |
|---|---|
| Swapped, through `std::optional::emplace` | Wrong, with `done`: the place is in the standard library |
| Swapped, through `std::make_unique` | The same |
| Swapped, by a loop over names in another order | Wrong, with `done`: there is only one place |
| Swapped, as locals of two branches | Fails as misuse |
| **Not** swapped, as locals of two branches | Fails as misuse, though it is right |

So it misses the usual ways to make a container that can't be moved, and breaks programs with branches or two binaries. It was not kept.

**Why no compatible check can do it.** Take a program in which each process runs `for (i : order) x[i] = new Array{updates, n}`, and the orders differ. If it means
`x[0]` to be the same array everywhere, that is this bug. If it means `x[0]` to be the first array in even ranks and the second in odd ones, as with "my
team's" and "the other team's", it is right, and must keep working. The two are the same text, so no place, address or pattern of use tells them apart. Only the program can say
which it means. Demanding a name for every container would do, and would stop every existing program that has two alike.

**What was done.** A program can say so: containers whose `ConveyorOptions::label` differ fail as `misuse` when swapped. Python had no way to set it, and now has `label=`.
Adding or changing a label keeps checkpoints valid, but [labels that trade places](260-swapped-across-a-commit.md) are refused.

**What can't be told apart.** Containers of one `Updates` with the same kind, types, operation type, size, buffer options and label.

**Tests.** `python.test_counters`: `test_with_labels_they_cannot_be_swapped`, and `test_without_labels_they_cannot_be_swapped`, which is expected to fail.

**Attempt to break it.** A review found the argument sound, with one limit: it shows that no fix keeps every right program working, and not that there is none.
Demanding labels on containers that are alike would close the bug.

**Given up.** The two programs above make the same calls with the same arguments, and one needs `done` where the other needs `misuse`. Demanding labels would answer `misuse` to both,
and to every right program with two arrays alike that are made in one order. That trades a wrong answer to a program that breaks the documented rule for the failure of many that keep it.
