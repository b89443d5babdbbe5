# How to split the mesh's peer without changing what it does

## The problem

`Mesh::Peer` was one struct of about 50 fields, which 30 functions in a file of 825 lines all read and wrote. Each had been added
for one bug. Nobody could say which fields a rule depended on, so [resting peers](112-letting-peers-rest.md) could not be built on it.

## The options

| Option | |
|---|---|
| Rewrite it as pure machines, with events in and actions out | Cleaner, but every question to the kernel would move. Some have effects: `carries_data()` sends the first bytes, and `last_answer()` notes repeats. Nothing could then show that the old fixes still hold. Not tried. |
| Move the functions to several files, and keep the struct | Still one large class. Not tried. |
| **Give each concern its own state, and keep the order of all calls to the network** | The traces can be compared byte for byte. |

## What was built

In `src/membership/detector/`, `Path` is what exists: `Inbound`, `Outbound`, `Dialer`, `Signing` and `RoundTrips`. The parts that judge
read it, and own only their own few fields: `Liveness`, `PauseProbe`, `RollCaller`, `RollAnswerer`, `Challenge`, `CloseCheck` and `DataCheck`.
`Peer` passes events between them. `Liveness` returns one of seven reasons, where there was an "or" of seven flags. A failure's message now
adds the reason, unless it is plain silence.

`relay-sim --trace` printed the same bytes before and after on 3,680 runs: 400 seeds under each of eight sets of options (signing, taken
ports, blocked ports, slow networks, and timeouts from 2 to 30 s), and 60 of each of eight stories. They matched at the first try. The reason
was added to the message after that comparison. The simulator's connections never report that they are stirred, nor keep their back-off, so those
two paths rest on the unit tests and the fault tests.

## What is left

`Peer` is still the largest part, because `needs_call()` and the order within a look depend on nearly everything. It has hardly any state
of its own. The calling half of it could become a class, once `needs_call()` no longer reads the clock of `Liveness`.
