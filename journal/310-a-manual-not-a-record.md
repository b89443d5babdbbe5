# What belongs in the manual? Only what a user needs today

## The problem

The README and `docs/` had 63,192 words by `wc -w`. Most of the README was a table of numbered bugs. Three records of checks had 18,309 words,
and two pages of figures had 4,494, from many commits and several machines. Earlier attempts to stay short had packed more clauses into each sentence.

## The options

| Option | Verdict |
|---|---|
| Keep every fact, in fewer words | That is how the pages had become hard to read. |
| Delete the records and the old figures | They are the only evidence for several claims, such as the runs on 256 machines. |
| Merge the pages into a dozen | Error messages and comments name the pages, and one topic a page is easier to look up. |
| **Move the records out, and rewrite the rest without the corner cases** | Chosen. The moves alone took 22,803 words out of `docs/`. The result has about 31,000 with the README. |

Records of checks are in `journal/verification/`, bugs in `journal/bugs/`, and older figures in `bench/results/`. The open bugs are listed twice on purpose:
by number beside their tests, and by symptom in `docs/limits.md`.

Left out were the exact timers of naps and flushes, the rules for believing a closed connection, and rare combinations of spares, wrappers and pause limits.
The pages of commit faad6222 have them.

The main table and its plot are generated from `bench/results/current.txt`, which holds the output of `bench/versions/run.py` as it is printed.
Tables that were edited in place had gathered rows from different commits. `docs.text` fails if a table and that file differ.

## What is left

1. The comparison with MPI and bale, and the runs on 256 machines, are of earlier versions. The pages say so, and both need measuring again.
2. Commits, containers, C and Python have no current figures, so their pages give only advice.
3. Steps 8 and 9 of the tutorial were run once as written. The tests check only some of their flags.

## Traps

- `tests/site/slurm_losses_test.py` reads two recipes out of `docs/launchers.md`, and the journal links to many headings.
- `relay-bench --resume` commits only at its end, so a host that joins it is admitted only by a regroup. That is why the tutorial adds a host before it drains one.
