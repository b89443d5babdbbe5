# Should a link have a share on a crowded core? Not unless the network is the limit

## The problem

When the manual's table was timed again, 4,096 processes on 256 emulated nodes were much slower than at 08f545a7. [Shares](1800-turns-and-shares.md) had been timed over loopback only up to 1,024 processes, and only with uniform traffic.
That machine has 128 processes on each thread. A link can send one share of 52 KiB each time that both of its ends have run, where a request used to bring up to 370 KiB.

## What each suspect costs

Million updates a second at 256 x 16, in single runs of 5192013e with temporary switches, on a quiet EPYC of 32 threads.

| | Uniform | Zipf |
|---|---|---|
| As it was | 295 | 115 |
| The network never counts as the limit | 303 | 105 |
| A gateway is woken only for half of its pool | 272 | 102 |
| No lending | 343 | 108 |
| **Requests for long bursts** | 364, 374 | 170, 160 |
| The old, larger pool and rings, which leave too little for shares | 419, 391 | 175, 167 |

We had expected false congestion, from retransmissions on a loopback that is served late, or too many wake-ups. Neither was the cause.

## The choice

With 32 or more processes on a core, links ask for bursts unless the network is the limit. At 32 on a core shares had cost 5%, and at 8 nothing. The real machines have 16, and so are unchanged.
The old division of memory would gain about a tenth more here. But all hosts must agree on it, and a capped link needs the credit.

| Over 08f545a7, as medians of three runs in turn | Before | Now |
|---|---|---|
| Uniform | 0.78 | **0.84** |
| 30% to one process | 0.69 | 0.98 |
| Zipf | 0.57 | 0.95 |

The two columns are from two machines of one type. **Uniform traffic still misses the floor of 0.95 in this shape.** The worst of its three pairs was 0.84, and the best 0.90.
We did not try Zipf traffic in a plain conveyor on real machines, where a share may limit a busy link in the same way.
