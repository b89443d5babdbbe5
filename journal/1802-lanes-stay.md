# Lanes stay: they are equal on small machines, and much faster where the cores are the limit

Lanes are about 1,000 lines, and had never gained anything on real machines. In the first pair of runs they even lost: 25 and 28 MB/s a node, for 32.8 without.
That was their smaller credit and shorter bursts. With [shares](1800-turns-and-shares.md) and the memory divided anew, the difference is within the scatter of 15%.

| 64 real one-core machines, single runs | With lanes | Without |
|---|---|---|
| 4 processes each, MB/s a node, on shares; on requests | 38.8; 41.0 | 35.5 and 40.3; 37.0 |
| 16 each | 40.4; 39.2 | 37.4; 38.3 |
| 4 each, share of 160 Mbit/s | 77 | 84, 68 |
| 16 each | 80 | 86 |

| Seconds on a quiet machine of 32 cores, medians of three | With lanes | Without |
|---|---|---|
| 128 processes on 32 emulated nodes | 1.32 | 2.01 |
| 256 on 16 | 1.02 | 1.42 |
| 1,024 on 64 | 1.95 | 2.18 |

On those machines the tunnel takes most of the core, so the sort that lanes save hardly shows. Where Relay's own cycles count, as on a link of 100 Gbit/s, they are worth 1.1 to 1.5 times.
The runs without lanes in the second table used requests, which with lanes made no difference.
