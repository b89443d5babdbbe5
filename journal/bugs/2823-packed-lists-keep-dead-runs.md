# Bug 2823: packed lists held over twice their `memory_bytes()`

**Found by** a model that tested Relay at its limits.

**How it showed.** After many phases of appends, a process held 2.1 to 2.9 times what its lists reported.

**Cause.** A dozen runs share a mapping, which went only with the last of them. Lanes merge at different times, so one old run kept the pages of eleven dead ones.

**Fix.** Once the dead runs of an arena are an eighth of the live ones, a run that goes gives back its pages and those of its dead neighbours.

| Phases, appends in each, keys | Before | After |
|---|---|---|
| 200, 200,000, 1,000,000 | 2.85 | 1.27 |
| 40, 1,000,000, 2,000,000 | 2.12 | 1.23 |
| 400, 100,000, 100,000 | 2.07 | 1.29 |

Each figure is the largest ratio of resident memory to `memory_bytes()` in the last two thirds of the phases.

**Test.** `RunArena.ARunThatOutlastsItsNeighboursKeepsOnlyItsOwnPages`. **Cost:** those pages become small ones. The three jobs took 14% to 30% more processor time, in single runs on a crowded machine.
