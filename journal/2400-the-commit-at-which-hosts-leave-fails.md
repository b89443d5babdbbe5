# The commit at which hosts leave returns `failed`

This changes one row of [2040](2040-leaving-at-a-commit.md).

## The problem

That commit returned `done`, and only the next call failed. `run` and `phases()` made such a call themselves. A loop of the program's own did not, and [used a result without the leavers' keys](bugs/2400-drain-at-the-last-commit.md).

## The options

| Option | Verdict |
|---|---|
| `run_with_recovery` retries an attempt that ends `done` after leavers have gone | Needed, but not enough. The attempt may already have written its part, and so may the leaver, whose keys would then be there twice |
| Every read of a container fails from then on | A test in `local()` for something that one status can say |
| **The commit's call fails** | Chosen. Any commit may fail and yet stand, so every right program handles that. The special cases in `run` and in Python's loop go |

The first option is kept too, for a program that logs a failed last commit and carries on.

## What it costs

A program that acts on `done`, as by printing a line, skips that once in a drain, as it does in a loss. No work is repeated.
