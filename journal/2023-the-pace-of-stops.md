# A phase makes only the stops that it pays for

## The problem

On 256 real machines of 16 processes, with 4 million counts each and links of 160 Mbit/s, a plain phase and its commit took 48.9 s, and a resumable one 59.6 s. That is 1.22 times, where 1.08 is the aim.
Each stop cost 5 to 7 s, and Relay reckoned under 1.5 s. The first came after a fixed second, with a quarter of the slices made, and the second dealt the last 3% again. After a kill there were three.

| Cause | Now |
|---|---|
| The first stop came by the clock, before anything was known | Up to 128 processes tell rank 0 their slices' times after each eighth of their shares, without a stop. It places the first stop, or none |
| A stop was reckoned as three broadcasts, and at most one slice | It is reckoned as the whole round trips to rank 0, and by how much longer the stretch took than its later slices suggest |
| Snapshots came at a fixed distance, so the last could be just before the end | As many as the rest pays for, at 20 times their cost, cut it into equal parts |
| One loss let savings add a quarter | They may add a twelfth. A loss that closely follows another counts as the same, since a host's processes seldom die together |
| A replay ended in a stop, with a trial and a new snapshot | It goes straight on, at the pace that the snapshot has recorded. That snapshot serves a further loss too |
| Dealing again was taken to cost 1 s | It is taken to cost twice a stop. No trial or snapshot follows if the end is near |

## Options

| Option | Why not |
|---|---|
| The first stop after a fixed number of slices | It was built first. It can't know whether the phase pays for any stop, and the quick idle until the slow have made as many |
| One forecast, after an eighth of the slices | Built too. Those slices vanish into the buffers, so it took a phase of 17 s for one of a second |
| The whole time in `finish()` as the cost | Full buffers drain at the links' rate. It reckoned 8 s for a stop that cost under 1 s |
| Stop in the middle of a slice | It saves only the wait for the slice, and a replay would have to suspend several slices in one process |
| A cut without a stop, by setting the next epoch's arrivals aside | It is the only way to cheap snapshots on slow machines, and needs two epochs open at once in each container. Not begun |

**The two floors can't both hold where a stop costs a tenth of the phase.** With n even stops, a kill at a random time costs 1 / (2n + 2) of the phase before the restore, and each stop its own cost in every run. This rule favours the calm run.
