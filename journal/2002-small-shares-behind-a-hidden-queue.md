# Should very many links get small shares behind a queue that can't be seen?

## The problem

A gateway of 1,000 x 16 has 62 links, and a share of its credit would be 14 KiB. With packets of 60,000 bytes its links ask for bursts instead, and have 4 KiB of standing credit.
[Entry 1800](1800-turns-and-shares.md) guessed that growing round trips could tell it to deal out shares. Before building that, we forced the shares on, which is the most that it could gain.

## The result

The rig had 63 hosts of one process in 6.6 MB, at 40 Mbit/s, with an MTU of 60,000 and a hidden queue of 1 MiB. It ran on four cores of a busy machine, twice for each in turn.

| Payload's share of the link | Requests, as today | Shares forced on |
|---|---|---|
| All hosts alike | 76.6, 69.6 | 80.3, 83.5 |
| ... in mid-phase | 88, 85 | 94, 94 |
| With stalls, and two hosts that pay 320 us a packet and 56 ns a byte | 56.8, 52.5 | **50.7, 50.0** |
| ... in mid-phase | 80, 76 | 85, 84 |

Small shares fill the median link, and their packets lengthen the slowest host's tail. The real machines had such hosts in every run, and their round trips grow under a cap just the same.
So a rule that went by round trips would choose wrongly there, and **it was not built.** A host that is short of processor time would have to refuse small shares in both directions. That is what to try next, on real machines.

## Also seen

On four cores, 32 processes on 32 nodes send 125,000 packets with data where 08f545a7 sent 80,000, and 85,000 others for 37,000. They take a third more time in the kernel.
Their shares are 46 KiB, just over the least of 40, where they used to send bursts of up to 440 KiB. That is the likely cause of the 9% that this shape lost over loopback.
The customer's shape has shares of 52 KiB and gains from them under a cap, so the threshold stays.
