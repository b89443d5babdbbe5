# How does the pause limit spare all of Relay's own work? It asks whose code is running

## The problem

Each long loop of Relay's had to raise a flag, or run beside a thread that gave signs for five limits. Every round of testing found loops that did neither:
[unpacking lists, a gather's long answer](bugs/2609-erasure-passes-the-pause-limit.md), [removing files](bugs/2610-clearing-up-passes-the-pause-limit.md), one long record of reads, and sorting paths.

## The rule

A call that may take long begins with an `OwnWork`, and what it calls of the program's runs under a `ProgramsCode`. The control thread looks ten times a second, and `WorkWatch` alone judges. A process shows life if

- the program has made an update,
- a function of the program's has returned to Relay, or
- a thread is in Relay's own code, and has used the processor within five limits.

A stopped process shows none, since its control thread is stopped too. Nor does an endless handler, operation or slice, or a disk that never answers. A slow disk does, since each call that returns uses the processor.

## The options

| Option | Why not, or why |
|---|---|
| Raise the flag in the loops that were found | The next tester finds more. |
| Any use of the processor is life | An endless loop of the program's would never be struck. |
| Sample the instruction pointer | The containers are templates, so their code is in the program's file, and a signal would disturb the program. |
| Mark all of a delivery as the program's | Unpacking and growth happen inside deliveries. |
| Mark calls and callbacks | Chosen. There are about ten of each, and a new loop needs nothing. |

## What it costs

Without a limit, a turn has one more call, and each call of an operation that is not built in tests a thread-local. Handlers keep their loop without any test. None of that was timed.
A commit no longer starts a thread, and the tables no longer hand a flag down.

A key's hash, a placement and a value's copying count as Relay's code. An endless loop in one of those is struck only where the program calls it itself, as in an update.
