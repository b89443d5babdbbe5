# Bug 38: a conveyor beside an open phase deadlocks

**Open.** A fix was made, caused worse bugs, and was undone.

**How it shows.** Python's `for items, _ in conveyor.stream(...): counts.add(items)` hangs on large input. So does the same in C++, an epoch
after updates, making a conveyor in a phase, and `finish()` inside an open epoch. Nothing is lost or wrong.

**Cause.** One process waits for room and serves only the containers. Its target waits in the epoch, and serves only the conveyor.

**Tried.** A plain conveyor's `advance` and constructor served a phase that was open. That is not enough: a target that has made no update yet must
keep its part still, so it takes nothing. So an update that had been stuck for 0.5 s went to overflow memory, if this process or a neighbour in the
tree was in a plain epoch. The first three hangs went away.

**Attempt to break it.** In 17 random jobs, order, exactly once and stillness held. But it found three new bugs:

- Handlers ran inside a plain `advance`. A program that sent its handler's inbox over a plain conveyor and then cleared it lost 200 of 200 items, with `done`.
- A slow target looked like one that had not begun. Beside any open epoch, a pause of 5 s took 920 MiB where it had taken 5, and failed the phase with `overflow` if memory was short.
- In Python, making an `Updates` in one thread raced with an `advance` in another, and crashed.

`finish()` inside an epoch still hung, and so did a constructor or capped overflow memory with a target that had not begun. Lost items and lost back pressure are worse than a hang.

**What a sound fix needs.**

- A plain conveyor's calls must run no handler and change no part, unless the program has asked for that. They could set arrivals aside, but that memory has no bound.
- A sender may stop waiting only on news from its target, that it waits in a plain epoch, and never for silence. That needs a new message, which must reach any rank and be taken back.
- `finish()` can't pull for the program, so inside an open epoch it must set arrivals aside too, or be `misuse`.
- Or the cycle is found and the job fails as `misuse`. That needs a wave that shows that every process waits and nothing moves. Refusing the mixture outright would stop programs that work.

**Tests.** `known_bugs.38-stream_into_counters`, and `OpenHangs` in `python.test_counters` for the constructor. Both are expected to fail.
`cluster.BesideAPhase.*` keep the first two new bugs from coming back.
