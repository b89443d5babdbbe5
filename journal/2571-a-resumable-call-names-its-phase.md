# What must a resumable call say, and what may its slices touch?

## The problem

Three mistakes were right in a calm run, and wrong after a loss or in a second stage:

- `run_resumable(slices, make)` ran whichever phase was next. After its own commit, a retry [ran it again](bugs/2570-a-resumable-call-runs-twice.md).
- `run_resumable(end, slices, make)` took two bare numbers. Swapped, they counted slice 0 once for each slice. A second stage with the same end [never ran](bugs/2571-a-second-stage-never-runs.md).
- A total in a captured variable was short after a loss. [Entry 2240](2240-a-total-in-the-programs-memory.md) held that C++ shows no captures. That was wrong: `std::is_empty_v` shows whether there are any.

## The call

| Option | Verdict |
|---|---|
| Keep the call, and show the guard `if (phase() == 0)` in the manual | A note is no fix |
| A range, `Phases{first, end}` | `Phases{1, 1}`, meant as one phase from phase 1, is empty and would be skipped in silence |
| Types for both numbers | One is enough to stop a swap |
| **`Phase{number}` or `Until{end}`** | Chosen. `Until` has the rule of `run(end)`, so `State::begin_call` judges every loop |

A `State` remembers the highest end of its calls, whether they ran their phases or skipped them. A call whose end is not above that can never run, in any attempt, so a calm run refuses it too.
Restored phases don't count, since a job may resume with fewer rounds than it once had. The program's own commits count against a resumable call, but not against `run` or `phases()`:
the manual lets a loop without a phase left follow them, to tell the job that it has finished. So `commit(); run(1, body)` still skips its body.

## Captures

`make` must be an empty class or a plain function. What it needs follows it, and arrives as `const` unless it is one of Relay's own objects, or an `optional` or a range of those.
A pointer and a `std::ref` become `const` too, since those are what a programmer tries first when a reference does not compile.

Trying the rule on the repository showed that it needs a way out:

| Caller | What it took |
|---|---|
| The assembler, `relay-bench`, `relay-chaos` | Arguments only. The assembler's function became static, and lost its guard |
| `relay-kmer` | Its reader has buffers and its team a conveyor, and it notes whether this process has read at all |
| Python's native side | The queue between its two threads |
| The fault tests | They count their slices and die in them, on purpose |

So `unsaved(object)` passes one object as it is. Its name says what a loss does to it. The tests pass a closure as an argument (`tests/support/call_closure.hpp`), which also shows what stays possible:
a closure, a `span` or a smart pointer inside an argument, a global, and a handler's captures. No library can see those, and they are as wrong under `State::run`.

Python has no `const`. `relay/_slice_rules.py` reads the bytecode of `make`, and of the functions of its module that it names, and refuses an assignment to a `global` or `nonlocal` name.
Comparing the objects that `make` can reach before and after a slice was not built. It would refuse progress bars, caches and buffers, and cost a walk of them for each slice. So `self.total += n` and `totals[0] += n` are not seen.

## Cost

Nothing for an update: the arguments are bound by reference once for each call. Every C++ caller changes by a line or two, and Python's callers without `rounds` by one keyword.
