# Python: one exact array, no views in a stream, and `with`

## The problem

Three parts of the package guessed what the caller meant. Each had been mended more than once, and each still had a form left.

| Guess | What was left |
|---|---|
| Whether NumPy's conversion of nested lists, tuples and records alters a value ([bug 471](bugs/471-lists-that-numpy-stretches.md)) | An array of numbers inside a tuple, for a field of records, filled a whole record with each number. |
| Which batches of a stream are views of counters, so as to copy them at the call ([bug 434](bugs/434-stream-of-views.md)) | A `memoryview`, a list of rows, a generator and a `zip` were read late, after the loop's body had added to them. |
| Whether a loop over a stream was left, from the caller's bytecode and an iterator's end ([bug 95](bugs/95-named-stream.md)) | A `break` out of a named `enumerate(stream)` hung a script with a signal handler or a thread. |

## The options

**Records.** One more case in the walk would have mended 471, and left us with a second copy of NumPy's rules of broadcasting.
Instead everything but plain numbers must be one array whose dtype equals the conveyor's. The caller's own `np.array(rows, dtype)`
may still alter a value, but the caller can see that array, and it is what arrives.

A first trial also refused whatever is no `ndarray`, and any float of a list that is not exact. That refuses a column of pandas,
and `[0.1]` for `float32`, which were documented and never went wrong. So plain numbers keep their two short checks: a safe cast that
rounds no integer, or a flat list whose values fit.

**Views.** A generator can't be read ahead in bounded memory, so no copy can give "as at the call" for it. A stream refuses a view.
The trial looked at a batch after its conversion. That misses a strided view or one of a narrower dtype, since the conversion
makes a copy, at the late moment. The check is now on what the caller gave. It runs as each batch is fetched, so a refusal gives the epoch up.
`exchange` and `add` still take views: none of the caller's code runs inside them.

**Leaving a stream.** Nothing tells an iterator that its loop has ended, but a `with` block is told. We could have let a bare `for` go on
working, without the promise. Then the hang would have stayed for whoever did not read the changelog, so reading outside a block raises, and shows the new form.
`close()` went too, since the block does that. Giving up still takes effect at the next call, so that an uncaught exception is named as a loss.
Nothing has to take it back any more.

## What is left

Inside the block a program may stop reading, run another epoch, and read on, so a `break` there says nothing. If only some processes wait in another call there,
that is a deadlock like any other between two epochs, and is found when those are.
