# What the rig missed: the slowest machine's core, and a queue outside the guest

## The problem

Between namespaces 08f545a7 filled 71% of a capped link, and a rough patch 93%. On real machines they had 49% and 63%, and without a cap the patch lost.
The rate there followed a node's memory, while the median machine was half idle. **We guessed that hosts stall, and that too little was in flight. That was mostly wrong.**

## What 64 machines showed

Each had one core, which also ran the tunnel that carried its packets of 60,000 bytes. Four processes each, single verified runs, with samples of every machine each 50 ms.

| Without a cap | MB/s a node | Bytes in the mean packet |
|---|---|---|
| The patch, with turns of 16 KiB | 21.6 | 8,800 |
| 08f545a7; with healing links | 25; 28 | 20,500 |
| ... without lanes | 32.8 | 27,000 |
| ... in 32 MiB | 39.5 | 27,500 |
| Raw TCP | 57 to 69 | 30,000 |

- **In every run the slowest machine's core was full,** with 25 to 60% of it stolen, while the median idled 45%. That machine receives at the others' pace, falls behind in sending, and sends the rest alone.
  Its time goes to packets and bytes. More memory meant longer bursts, and so fewer packets.
- Stalls are real but short: timers were late by 8 ms at the 90th percentile, and by 21 ms at the 99th.
- **The cap is a shaper outside the guest,** with about 1 MB of queue each way. `SO_MEMINFO` does not see it. Round trips under load were 20 to 110 ms, so too little in flight does matter there.

## What the rig has now

- `--slow-hosts`: a host stands still for 80 us a packet and 14 ns a byte. Those come from the first two rows. They overrate bytes, since they predict 30 MB/s for the fourth.
- `--stall-share` and `--hidden-uplink`.
- **A router in place of the bridge.** A bridged packet still counts against its sender's socket while it waits at the switch's port. So TCP, and the patch, saw a queue that no real sender can.
  With the router 32 x 2 has 64% where the bridge gave 79%, so figures from the two can't be compared.

| Payload's share of 160 Mbit/s | Real, 64 x 4, two sets of machines | The rig, 32 x 2 |
|---|---|---|
| Before turns | 48; 61 | 57 |
| ... without lanes | 62 | 64 |
| Long bursts on request, without a window | 70 | 66 |
| Bursts of 120 KiB on request | 82 | 76 |
| Shares, without lanes; with the old window | 84; 68 | 69; 77 |
| Shares, with lanes | 77 | 79 |

The rig's column was measured before the real runs of the last four rows came back. It has the levels, and the tail of one slow host. It does not rank close variants:
the tail scatters by ten points between runs, here as there. The machine was busy with other work throughout.
