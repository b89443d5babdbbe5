# A turn should cost only what has changed

## The problem

On a shared core every turn starts cold. With 128 nodes of 16 and lanes, on four busy Intel cores, an item took 48 ns, and the 50 dearest symbols
explained only 38. The rest was first touches of code and data. At 32 x 16 a process called `advance` 380 to 570 times for a million items, in
about 100 wake-ups, and **had pushed before only 4 to 20 of those calls**. Yet each call counted all the windows three times and asked the kernel
for events, and any change to a window caused a search of all for the overdue.

In an empty epoch at 32 x 16, a process spent 53 us, of which 32 were in user space. The dearest symbol of Relay's took 1.4: looking at queues that held nothing.

## What was done

| Work | Before | Now |
|---|---|---|
| A forwarding porter's count of items | A pass over its windows, twice a turn | A counter |
| The first porter's | The same, three times a turn | One pass over the open ones, after a turn in which a push was accepted |
| The search for overdue windows | After any change | When the earliest could be due |
| Flushing, and beginning an epoch of lanes | Every link | Those in a bitmap |
| A hop within the node that the epoch has not used | Every link begun, and every queue read | One flag in the pool |
| Asking for events, on a shared core | Every turn | At most every 100 us, and the nap's own call counts |
| A sample for `relay status`, on a shared core without a history | Every 10 ms, so most wake-ups | Every 4 ms for each process of the core, up to 250 |

**How does the engine know that nothing was pushed?** The inline `push` keeps no count, and [a count there costs 13%](98-two-threads-at-once.md).

| Option | Verdict |
|---|---|
| Set `targets` to zero after each `advance` | Containers skip that test |
| Shut each window that stood still for a turn | Opening 256 again costs about what counting them did. Not built |
| **Point `push` at a table of windows without room** | One slow call a turn, and every inline path already handles it, that of `convey.h` too |

## What each gains

These are small beside the noise of a whole run, so most are known only by what the profile charged for the work that is gone. At 256 x 16 with lanes on Zen 3, of 87 ns an item,
counting took 1.0, the search 0.4, samples 0.9, and the calls for events at least 1.7. On the busy Intel machine, the queues and links of unused hops took 4.7 us of an empty epoch's 53.

The first five rows together, with the silent ring of [171](171-yielding-or-sleeping.md) and [the shorter endgame](150-an-empty-epoch-takes-one-wave.md), took an empty epoch at 32 x 16 on Zen 3
from bba8e21's 2,995 us to 1,949 (medians of six in turn).

## Traps

- `PushState::windows` changes in any call of the library. Look the window up again after `renew_window`.
- The times that bound the search are only lowered between searches. So a porter may wake once for a window that has long gone.
- Only `begin` clears the pool's flag. Clearing it in a stream would move its line between the cores for every block.
- The simulator's links have no pool, so only `IdleReader` and real jobs try that flag.

## What is left

An idle turn still visits every link of a gateway about eight times. `Readiness::any` could spare it that.
