# The exit code of `relay run`: an independent check

Of commit 4412426a, against [the rule](../91-what-exit-code-0-means.md). It was made by a model that had not seen the source, and read it only after writing its cases.

## What was tried

234 jobs of a C++ and a Python program, each with the expected code written down first, and all again after the mends:

- Ranks that are killed, raise, abort, exit early or late, give up an epoch, swallow a failure or never join.
- Pipes, process substitution, `timeout`, `nohup`, `setsid`, `strace`, `script`, PID namespaces, `subprocess` and `multiprocessing`.
- Spares, `--restart`, the pause limit, monitors, signals to the launcher, and 28 jobs of two or three launchers on one machine.

The jobs of `scripts/demo` passed too.

## What was found and mended

| Before | Now |
|---|---|
| Behind a pipe, a job whose every rank died of a Python exception, or called `exit(1)`, between two epochs gave 0 and no result. | The program records its exit code in its ledger, and one that is not 0 fails the rank. |
| A hung rank behind `timeout` in a script got no signal, since it had another process group. It was killed as a leftover, and failed a job that had made up for it. | The launcher signals the program too. |
| `relay-bench >/dev/full` gave 0. | It fails. |

The code is recorded by `on_exit()`, the only handler that is given it. Such a handler outlasts `dlclose()`, so the library now keeps itself loaded under `relay run`.
Having Python and the destructor report exceptions was not chosen: it misses `return 1` and `sys.exit(1)`.

## What still gives 0, as the manual says

- A program that has left the job and then dies of a signal, behind a wrapper that ignores that. The launcher can't tell it from `_exit(0)`.
- A filter in `> >(...)` that fails or is killed. The launcher may reap it, but it can't tell that from a monitor that its script ended.
- All ranks calling `exit(0)` between two epochs.

## The changed fault test

`crash-leaving-a-child`, plain and over UCX, is as strict as before. Its workload, fault, limits and demand for exit code 0 are the same.
The forks are released only in `Trial::finish`, once no client is alive on any host; before, each launcher killed its own, which could be sooner.
In a sampled run of each, all 23 forks stayed until the last of the 12 clients had ended, to within the 20 ms or so of a sample.
Random seeds 1 to 40 passed, and two of them have forks.

Each deleted test of leftovers has a counterpart in `test_leftovers.py`, with the verdict that the rule gives.

## Not tried

Real hosts, cut networks beyond those seeds, leftovers of another user, and the mends under the sanitizers.
