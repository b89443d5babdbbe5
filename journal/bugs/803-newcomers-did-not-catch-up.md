# Bug 803: newcomers held and knew nothing until their first restore

**Found by** independent checks of the committed state and of the known faults.

**How it showed.** The state was gone if two old hosts died just after an admission, or if the old were drained while the program had two
`Checkpoints`. Once all first processes had been replaced, the first use of a later `Checkpoints` aborted the job.

**Cause.** An admission passed on nothing, and only the first processes knew that a store was unused.

**Fix.** A generation that admits anyone begins with a hand-over of every store, and the next repeats it if it fails. See [entry 800](../800-which-store-is-it.md).

**An attempt to break it** found two faults. A newcomer's `leave()` threw for what it had inherited of a `Checkpoints` that it had
destroyed unused. And leavers went although their heirs could not match `Checkpoints` that were made one by one. They now stay until an heir has restored.

**Cost.** A conveyor and about eight epochs at each admission, in programs that have a `Checkpoints`.

**Test.** `launcher.test_catching_up`, `state.cases.Restores`. In `sim.state`, newcomers now count as holders from that exchange on.
