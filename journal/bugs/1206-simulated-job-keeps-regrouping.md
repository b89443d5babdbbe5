# Bug 1206: a simulated job kept regrouping

**Found by** a sweep of fresh seeds: 7310019879, with `--scale mixed --departures`. Three more of 50,000 did the same, and none with `--state`.

**How it showed.** A spare took a lost launcher's seat, and that launcher returned. The job stopped for it 241 times, and never admitted it. The seed's evictions and pauses had no part in that.

**Cause.** The simulator's process. The agent's flag says that a job with a `Checkpoints` would admit somebody, and there a launcher that returns needs no free seat.
A real process reads the flag only just after a commit (`RecoveryTracker::should_admit`). The simulated one read it in jobs without commits too.

**Fix.** Without state, it stops only if there is a seat to fill. No checker has changed.

**Tests.** `sim.launcher-returns-to-a-full-job`, of which all 100 runs hung before, and the same with state.
