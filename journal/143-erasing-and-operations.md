# What does erasing cost those who never erase?

## The problem

Tip removal, written as a user of YGM would, needed tombstones and nearly twice the lines. A map could not erase, a minimum started at 0, and a gather could not tell 0 from absent.
Counting must not pay for any of that, and no stored byte may change. Formats 1 and 2 record the *names* `HashMapPart<K, V>` and `ArrayPart<V>`, so those can't gain a template parameter.

## Remote erase

An erase must keep its place among its sender's updates. But every bit of `{key, argument}` is the program's. All options were judged on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| A second conveyor for erasures | No order between the two, and twice the memory for every map. |
| A flag in every map's records | `{k-mer, 1}` is no longer two words, so it is not narrowed. |
| A reserved key that says "erase the next" | The two records must be adjacent. While the program waits for room for the first, a handler may send to the same owner. And the reserved key's own updates need an escape, which `try_update` can't send without waiting. |
| A reserved argument | Exact only for sums, where it can be split in two, and that spoils a resumable phase's counts. |
| **A flag only if the operation is `Erasable<...>`** | One record, in order, and free for others. It reads like `Combining<...>`, and without it `erase` fails to compile with that advice. |

A set's record is `{key, flag}`, which is two words, and so can be narrowed.

In the table, later entries move back into the hole. Tombstones would have broken the branch-free search of a bucket, and made a table grow while keys come and go.

## The rest

- **The initial value is a constructor's argument**, since it may be known only at run time. It is tested only on insertion. A part that is assigned another keeps its own, or a map of minima would start at 0 in silence.
  The count's log adds to zeros, so a map with an initial value has none.
- **The key chooses its owner**, by a member `placed_by()`. A fifth template parameter would have changed the part's name, and a stored function costs a call an update. This way, two maps of one key type also agree on owners.
  It names a group and not a rank, since ranks change at a loss.
- **Absence is a bit of the reply's number**, and a list comes as one reply an element, with the number that are left. So replies are no larger than before.
- **A resumable phase** needed nothing for operations that drop: it counts updates, not entries. A local erase can't be made again, so it counts as "other updates", and is refused.

## Python

Each container takes seconds to compile. Six dtypes, four operations and two key widths would have been about 70 of them, so new ones are made only for each *width*, and choose the arithmetic at run time: 26 in all, for 12.

**A wrong guess:** that mixing the dtype into the label would keep commits apart. A label may change between runs, and a new test read an `int64` of 8 as the float 4e-323. Now the stored description has the true dtype.

## What is left, in order

1. A table does not shrink after `erase_if`.
2. A resumable phase does not notice values that a walk has changed since the last commit, as it never noticed writes to an array's `values()`.
3. Python has no set and no initial value of the program's own. Keys can't be strings, and a container can't be moved.
