# Where does CI's hour go?

## The problem

CI took 56 minutes on 32 cores, so two of the last three releases never had a whole run on their final commit. No test was to be dropped or weakened.

## What took the time

**One chain of inlining.** The release build waited for two files of the Python module, `lists.cpp` and `record_lists.cpp`, for over ten minutes each on a busy machine. The test of `pip install` compiles them again.
Splitting them was the first idea. The symbols of a smaller file showed the real cause: four loops that are marked `flatten` each held the whole code that packs and unpacks lists, at 70 to 235 KB a function.
Five functions of `ListTable` are now `noinline`. Each handles a whole lane or table, so the call costs nothing that shows.

| One `KeyedLists` and its `Gather`, GCC 12 with `-O3` | Seconds of processor | Code |
|---|---|---|
| Before | 161 | 689 KB |
| After | 17 | 220 KB |
| A plain `HashMap`, for comparison | 12 | 135 KB |

These are single runs, side by side on a busy machine. Users' programs gain the same.

**The linters had a stage to themselves,** of over ten minutes, while most tests of real jobs wait and leave cores idle. They now run at idle priority beside the tests, once the sanitizers' builds have ended. Their stage comes last, and prints what they found.

**Long tests began late.** CTest starts the longest first only if it has a record of earlier runs, and a fresh clone has none. `tests/long_tests.txt` is that record, for the tests that took 45 s or more on a busy machine. A stale line does no harm.

**Clones shared no cache.** ccache hashed whole paths, so a second clone on one machine compiled everything again. `scripts/test` now sets its base folder. A fresh machine gains nothing from that.

## What is left

The release stage's tests alone took about 20 minutes, in a run that shared the machine at its start, and kept all cores busy. The simulators are nearly a third of that.
So the linters get little time beside them, and the whole is not yet known to be under 35 minutes on a fresh machine.

## Not done

- Linting headers only through the files that include them would save about 380 runs of clang-tidy. Its analyzer looks only at the main file's functions, so that would check less.
- Running the sanitizers' tests beside the release's would fill more idle cores, but the fault tests have deadlines, and a crowded machine fails them falsely.
