# A phase makes only the stops that it pays for

## The problem

On 256 real machines of 16 processes, with 4 million counts each and links of 160 Mbit/s, a plain phase and its commit took 48.9 s, and a resumable one 59.6 s. That is 1.22 times, where 1.08 is the aim.
Each stop cost 5 to 7 s, and Relay reckoned under 1.5 s. The first came after a fixed second, with a quarter of the slices made, and the second dealt the last 3% again. After a kill there were three.

| Cause | Now |
|---|---|
| The first stop came by the clock, before anything was known | Up to 128 processes tell rank 0 their slices' times after each eighth of their shares, without a stop. It places the first stop, or none |
| A stop was reckoned as three broadcasts, and at most one slice | It is reckoned as the whole round trips to rank 0, and by how much longer the stretch took than its later slices suggest |
| Snapshots came at a fixed distance, so the last could be just before the end | As many as the rest pays for, at 20 times their cost, cut it into equal parts |
| One loss let savings add a quarter | They may add a twelfth, and the first stop is placed as in a calm phase. A loss that closely follows another counts as the same, since a host's processes seldom die together |
| A replay ended in a stop, with a trial and a new snapshot | It goes straight on, at the pace that the snapshot has recorded. That snapshot serves a further loss too |
| Dealing again was taken to cost 1 s | It is taken to cost twice a stop. No trial or snapshot follows if the end is near |

## What the first version missed

- **On 256 machines it still made a stop after a kill,** which it expected to cost 1.5 s. It reckoned 5.8 s afterwards, and the phase lost about 9. All wait while the slowest machine takes in what everybody's buffers hold, which no round trip shows.
  The samples show how far the making is ahead of the links. The forecast now adds n / (n + 256) of that time for n nodes. **That factor is fitted to two points,** these machines and the 32 hosts below, and has not run on real machines since.
- **With costly input and a kill every 6 s, a phase of 8.4 s needed five or six kills.** Its snapshots took as long to replay as to make, and no stop followed a replay any more.
  A first stop now commits if that costs a tenth of the work so far, and any stop if it costs at most two snapshots. A replay that takes over half of the work is committed at once, and ends the phase's snapshots. Three runs then ended after one kill each.

## Measurements

`relay-phase --updates 1e6` on 32 network namespaces of one process, with links of 3 Mbit/s and 1 MiB of buffers. They shared four cores of a busy machine. A kill takes one host.
"Before" is 494bcb61. The first three rows are three runs each, and the last three single runs, made side by side.

| Seconds, with the commit | Before | Now |
|---|---|---|
| Plain | 36.2, 36.2, 36.4 | 35.8, 35.8, 35.9 |
| Resumable | 37.6, 38.2, 38.3 | 37.5, 37.6, 37.8 |
| A kill once the host has made half of its updates, at about 11 s | 50.3, 50.6, 51.4 | 53.6, 54.0, 54.5 |
| A kill at 5 s | 49.8 | 48.4 |
| A kill at 19 s | 57.9 | 47.0 |
| A kill at 24 s | 61.9 | 51.1 |

So a resumable phase takes 1.05 times a plain one. A kill costs 1.25 to 1.44 times a calm one, where it was 1.31 to 1.63. **The floor of 1.35 is missed for a kill just before the one stop,** which got worse, and just missed for a late one.
A second stop would meet it, and make a calm phase 1.09 times a plain one (calculated).

On 256 capped machines, the first version's calm phase took 38.1 s, with one stop to deal the last 2% again. Its restore after a kill took 0.8 s, where the old one took 2.9. Those machines were calmer than the earlier ones.

## Options

| Option | Why not |
|---|---|
| The first stop after a fixed number of slices | It was built first. It can't know whether the phase pays for any stop, and the quick idle until the slow have made as many |
| One forecast, after an eighth of the slices | Built too. Those slices vanish into the buffers, so it took a phase of 17 s for one of a second |
| The whole time in `finish()` as the cost | Full buffers drain at the links' rate. It reckoned 8 s for a stop that cost under 1 s |
| Stop in the middle of a slice | It saves only the wait for the slice, and a replay would have to suspend several slices in one process |
| A cut without a stop, by setting the next epoch's arrivals aside | It is the only way to cheap snapshots on slow machines, and needs two epochs open at once in each container. Not begun |

**The two floors can't both hold where a stop costs a tenth of the phase.** With n even stops, a kill at a random time costs 1 / (2n + 2) of the phase before the restore, and each stop its own cost in every run. This rule favours the calm run.
