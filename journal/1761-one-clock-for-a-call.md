# When is a peer that can't be called reported? By one clock

## The problem

A call for a link had three clocks: for attempts that never connect, for those that are cut off, and for those that connect and hear
nothing. Each had its own way to excuse a paused peer, and together they had 19 fields. Detours would have needed each of them for every route.

## The options

1. **Keep the three for the direct path, and add a fourth for detours.** No test would have changed, but four clocks would have had to agree.
2. **One clock that runs until the call is accepted,** and one list of excuses.

We chose the second (`src/job/link_call.hpp`). The peer's agent is asked every half second or so. The time between two answers counts, unless the
peer's queue of calls is full, or its kernel has held one attempt all that time and the peer has not run. A second of that starts the count again.
The unit tests of the three clocks pass with their limits unchanged.

A report also waits for the thirds: eight must have failed, or all if there are fewer, and none may be left that was passed over as paused.
To wait for every third would take a quarter of an hour among 1,000 hosts. At the default timeout about 30 are tried.
Four were enough at first. But a host of eight that had only one third left was named after a short cut, while calls to the
other thirds took up all the places. The third that last led to a peer now gets every other turn.

## What stays

- **Refusals need no word from the peer's agent,** since no pause explains them. One running third that is refused too is enough, so
  a crash behind a paused agent is not held back by another paused host.
- **`RefusalWatch`** still calls the peer of a link that has broken for good. A link over UCX has no call that could notice the refusals.
- **The clock stands while no epoch needs the link.** After its vote a process waits only for its parent, and other peers may finish and exit.

## What failed

An independent check had a stopped process named, in a job without a third host, by resetting its calls every 0.7 s. We tried to excuse every span in which
any attempt was held and the peer did not run. That passed, but five tests of `TurnedAway` then failed: a path that cuts off every call beside a paused peer must
be reported, and looks the same. So a call must stand for about a second to count as held, as before.
