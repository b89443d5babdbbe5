# How does a job know where in the program a newcomer is?

This changes the fix of [bug 2447](bugs/2447-replacement-mixes-phases.md).

## The problem

A newcomer starts at the top of `main`. To admit nobody during a later `run_with_recovery` turned away those that skip to it (bug 2641). It also missed a phase before the first call (bug 2637).

## The options

| Option | Verdict |
|---|---|
| An option by which a program says that it knows its place | A right program would have to be changed, and a wrong promise goes unseen |
| Count the epochs outside the attempt, and admit nobody after any | It turns away more of those that skip |
| Put the place into the conveyors' labels | The mismatch sends whole hosts away, and says nothing of the cause |
| **Admit it, and have it compare its place at its first conveyor** | Chosen |

## The design

A place is where the call is written: the type of the phase in C++, and the lines of the call and the phase in Python. The catch-up tells a newcomer the place of the others, if they had made a conveyor before that call and have not restored in it.
A newcomer elsewhere drops out before it has connected. The job then admits nobody for the rest of that call. Nor does it in a call that is written where an earlier one was, as in a loop over samples, or in C.

It costs a catch-up at such a regroup. A program that does not skip also pays one more regroup, which does not count against its limit, and the spares that were admitted.

## What it can't tell

A program that calls `regroup()` itself has no place. Its next epoch may tell newcomers what comes next, or add their first phase to a later one, and both are just epochs. The same holds for a phase that precedes the restore in a later call. Inner calls have no place of their own.
