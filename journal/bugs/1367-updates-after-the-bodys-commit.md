# Bug 1367: a loss dropped what a body did after its own commit

**Found by** an independent check of the clients, by reading.

**How it showed.** Each round of `phases()` called `run_resumable`, and then added to another counter. After a loss in the next round, that addition was missing, and the job ended well. `State::run` has the same loop.

**Cause.** The commit counted the round as done, so a restore skipped the rest of its body.

**Fix.** After such a body, the phase is finished. It is misuse if a kept container has been sent an update, or a kept value differs from the commit's. So the program fails in its first run, without any loss.

**Not chosen.** To commit again would leave the gap between the two commits. To put off the first would take back a commit that had returned `done`.

**Left.** A write through `local()` is not seen, as in a resumable phase. That includes a handler's, and so the joins of `DisjointSets`.

**Cost.** One empty phase for each body that commits by itself, and in Python a broadcast. They were not timed.

**Tests.** `python.test_state`, and `state.cases.Restores`.
