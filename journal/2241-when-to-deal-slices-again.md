# What a resumable phase cost over a plain one on 500 machines

This changes the rule of [1871](1871-slices-of-a-slow-host.md), and follows [1951](1951-faults-at-the-peak-on-real-machines.md).

## The problem

On 500 machines of one core and 16 processes, with 2 million counts each, a plain phase and its commit took 27.2 and 27.7 s, and a resumable one 33.7 and 37.9 s. The records show two separate costs.

1. The resumable phase stopped after 24 to 25 s with under 1% of its slices left, where the plain one had finished all after 21 to 22 s. So it was slower before any stop.
2. To deal those slices again took 4 to 6 s.

## The hints' epoch had every link probed

The hints on progress travel in an epoch of the `State`'s conveyor, which stays open for the whole phase. A link of an open epoch is probed once it has been silent for a second, since somebody may wait for it.
Nearly all of these links are silent throughout. That is up to 500 probes a second on each machine, and as many answers. At [0.1 ms a packet](1821-why-an-empty-epoch-is-slow-on-many-machines.md) it is up to a tenth of a core, and twice that where half is stolen (calculated).

That epoch now runs in the background until it is closed: its links are probed only while they have something to send, and otherwise once a minute. A late hint changes no result.
Among 32 namespaces, a resumable phase of 12 s sent about 11,000 packets more than a plain one, and now 5,000. Its time there did not change, since the links are the limit.

## A straggler misjudged its pace

It took its rest to go at the pace of all its slices so far. But those were made while it took in and passed on everybody's updates, and it speeds up as the others fall silent.
Each decided alone, so one that was barely over the threshold made the job wait for all that were barely under it, and then pay for the stop.

The price of dealing again is two usual slices and twice a stop, as before. The rest is new:

- The pace is the better of two: that of all its slices, and that since it heard that half of the job had finished.
- At first the rest must take three times the price. That falls to the price itself once the process has watched for as long.
- Once one has given up, rank 0 tells the other stragglers. The stop is then free, so they give up whatever takes them over two usual slices.

| Option | Why not |
|---|---|
| Only the recent pace | It was built first. In a calm phase among 32 namespaces, 18 processes gave up, since one slice had waited for a whole buffer to drain |
| Never deal again under a fixed share of the slices | On 256 capped machines the last 2% were worth 8 s. The time matters, and not the count |
| Always wait for the price first | It would have cost those machines about 3 s of that gain (estimated) |

Eight namespaces of two processes had links of 25 Mbit/s and 1 MiB of buffers, and one host sent at 8. `relay-phase --updates 2e6` ran three times, the three kinds side by side:

| | Seconds, with the commit | Processes that gave up | Slices of 256 dealt again |
|---|---|---|---|
| Plain | 25.6, 25.6, 25.6 | | |
| Resumable, before | 20.7, 20.8, 21.4 | 5 | 36 to 41 |
| Now | 18.1, 18.7, 18.7 | 1 or 2 | 8 to 12 |

## On 500 machines

These are single runs on other machines. They have both changes, [the commit's](2242-parity-for-small-parts-of-a-wide-job.md), and quieter probes and a quicker restore, so they don't show what each gains.

| Seconds | Before | Now | Floor |
|---|---|---|---|
| Plain, with the commit | 27.2, 27.7 | 26.0 | |
| Resumable | 33.7, 37.9 | 28.6: **1.10 times** | 1.2 |
| With a process killed | 53.7 | 40.0: **1.40 times** a calm one | 1.35 |

That phase still dealt 1% of its slices again, for 357 processes. Whether that gained anything is not known. `RELAY_LOG=info` shows each such decision.

## What is left

- **A kill still misses its floor.** The phase is too short to pay for a stop, so all work before the kill is lost, and connecting again took 4.4 s. Only a cut without a stop would keep that work: see [2023](2023-the-pace-of-stops.md).
- A resumable phase has three epochs more than a plain one: its start, the end of the hints, and the last reports. The hints could end while the updates drain.
