# convey.h: a failed epoch ends the process

## The problem

bale's programs loop on `while (convey_advance(c, done))`. None that we read looks for a negative
result there, and many ignore the result of `convey_begin`. In bale a lost process ends the whole job,
so they need not. Relay's survivors live on, and have to be told.

## Options

| On failure, `convey_advance` | Outcome |
|---|---|
| Returns a negative error | True in C, so the loop spins for ever. |
| Returns `convey_DONE`, and `convey_reset` reports it | The program uses half its data. bale's examples ignore that result, and its `histo` app never resets. |
| Returns the error once, and then `convey_DONE` | The same, a turn later. |
| Calls `exit` | Runs the exit handlers of OpenSHMEM or MPI, which may wait for the dead process. |
| **Prints, leaves the job in good order, and calls `_Exit(1)`** | Chosen. Leaving first keeps the survivors off each other's lists. |
| **Returns the error if the program asked for that** | Offered as `convey_opt_SURVIVE`. A second call ends the process, in case the loop was left as it was. |

## Other choices

**It is built on `relay.h`.** With its own copy of the core it would save a call an item (55 million
items a second against 76), but a program that recovers needs both libraries to share one job.

**Begin and reset are barriers**, since bale promises that a conveyor is dormant everywhere or
nowhere. Each runs an epoch without items. With 16 processes on one host, a begin, an empty epoch and
a reset took 12 microseconds together.

**The connections are made at begin**, the first call that knows the item size.

## A wrong guess

bale's short apps ran up to 113 ms slower on Relay ([docs/convey.md](../docs/convey.md)). We suspected
the conveyors that they make and free, and thought of keeping freed ones for reuse. But a first begin
took 18 ms and those of later conveyors 4 to 6 ms, against 58 ms for joining the job, which happens
once. Nothing is kept.
