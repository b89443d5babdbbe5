# What broke on the way to scale

A minute on 1,000 machines costs 17 core-hours, so the runs were scripted (`bench/scale`) and
rehearsed first: in the simulator, emulated on one machine, and on 32 one-core machines.
[The results](../bench/results/scaling/earlier/README.md) have the figures.

On one shared machine of 32 cores, 4,096 processes as 256 nodes made their first push after 6.2 s
and finished a verified phase. 9,984 as 624 nodes, tried once, had not finished a small phase when
they were killed after 70 s, with processes logging that others had not run for 10 s. We did not
find out whether that was only the 312 processes a core.

## In a split, every node accused every other

A process complains of a silent node only if it knows of fewer than three accusers. But in a split
all the timeouts end together, before anyone has heard anything. With 512 nodes a side that allows
262,144 complaints in every gossip message, merged by one insertion at a time. Two simulated splits
of 16,384 processes were stopped after eight minutes; three quarters of their time went into moving
and filtering complaints. A crash at that size takes the simulator 64 to 72 s.

Merging now keeps the three lowest accusers of each node, among those that are not lost. That is the
same in any order, so views still become equal. 60,000 mixed seeds broke no promise. The two
large splits still had not ended after 20 minutes, so that size has no verdict.

**This was not enough** ([the first control plane](80-one-agent-a-node.md) has the rest). We split 4,096 real processes, emulated as 256 nodes
on one 32-core machine that was also compiling, with a timeout of 20 s. Both sides drew the right
list, and half were told within 5 s of the timeout. But the last was told 73 s after it, and the
regroup had not finished when the run was ended, 150 s after the cut. The control threads took over
half of the machine, in decoding, checking and merging gossip, with no one function above 10%. That
is 128 processes a core, and real machines have 16, where a split of 512 processes was told within
30.1 s and regrouped in 1.1 s. The likely cause is that a roll call's every change is sent to every
neighbour every 10 ms, and each message costs in proportion to the job.

## After a long pause, TCP goes on waiting

A machine was stopped for 90 s under load. Nobody was named, but the job did not move again before
the step's limit of 120 s, and that run is recorded as failed. Two more runs, given 240 s to find
the cause, ended after 141 and 150 s and kept every promise.

`ss` showed why. The sleeper's kernel (7.3) offers a window that its socket's memory then can't hold,
and drops the last segment. The sender is then retransmitting, not probing a closed window, so it backs
off (`rto:63488 backoff:8`), and a window that opens does not wake it. A pause can so cost about as long
again, up to TCP's limit of two minutes.

It has since been cured for large packets, though not run again on these machines:
[18-packets-and-wake-ups.md](18-packets-and-wake-ups.md) has the options and what is left.

## The fault checker was cubic

Every process recorded the whole lineup as three JSON arrays, and the checker compared two
`std::set`s of ranks for each pair of processes. Lineups are now written in runs and read once, and
sets of ranks are bits. The split of 4,096 above is checked in 4.6 s. No rule changed.

The counts for each pair are n² too, and don't compress. A hash of them could show that a done epoch
balanced, but not that a failed one delivered nothing extra. So the checks stay exact, and in large
runs each process sends to a fixed sample of ranks (`--targets`).

## Ragged shapes

One process killed, or one machine lost, leaves the buffers as they were at 256 and 1,000 nodes. A
node that is left with 8 of its 16 shrinks everyone's sockets from 102 to 62 KiB at 256 nodes, and one
that is left with a single process makes 1,000 nodes cross the network three times. Buffer sizes for
each link, and not for the job, would mend both. That is not done.

## A wrong start

The last eight rehearsal runs failed at once: a build had stopped halfway, and the launcher refused
programs of another version, as it should.

## At 256 machines

Nothing broke. Start-up took 2 s, every fault was told in time, and the whole phase verified in 452.5 s.
But the rate was 0.39 to 0.51 of raw TCP, where 64 machines had given 0.69. Single runs of 2 million items
a process, in MB/s a node:

| Guess | Test | Result |
|---|---|---|
| | As it was | 33 to 40 |
| | Raw TCP, writing to 16 peers at a time | 84 to 89 |
| | Raw TCP, writing to all at once | 43 and 65 |
| Small sockets are the limit | Raw TCP with the same sockets | 74: not by themselves |
| Keepalives cost too many packets | A timeout of 300 s, so far fewer of them | 38.5 and 38.4: no |
| Frames are too small | 56 KiB and not 51 | 37 and 38: no |
| Half the frames travel as two packets | True, and mended (below) | 38.3 and 36.8: no gain |
| Rings are too small | 110 KB and not 28, beyond the bound | 45 |
| Memory in general | 16 MiB; 32 MiB | 47; 63.5 |

The run with 32 MiB flatters, since so short a phase then nearly fits the buffers.

`ss` on the slowest machine showed a window scale of 0 on every link that it had dialled. Linux picks the
scale from half the buffer, and ours were just under 128 KiB, so the window was 64 KiB and packets 32. The
buffer is now set after the first packet has left (6ffafa6). Retransmissions fell to a third and the median
machine had more idle time, yet the phase was no faster. We had been sure that it would be.

The median machine was idle for 40% of a phase, and the slowest never. There the job had a fifth to a third
of the core, with the benchmark's table as its largest part, and the tunnel had the rest. Raw TCP always has
several packets ready for a peer, and the tunnel moves those together. We have one, since 8 MiB is shared by
16 links that all fill at once. The slowest machine also took in three times what it sent, and so had its own
pushes left for the end.

One design might close part of the gap, and was not built: give most of the memory to outgoing frames, and
let the receiver grant its socket memory to a few links at a time, so that frames travel in bursts. It needs
credit in Relay's own frames. That has since been [built](24-the-end-of-the-window.md), and by itself cost
three tenths of the rate on one machine.
Two crossings with large buffers would halve a rate that was only 90 MB/s on 16 machines.

A hot node took in a third of what raw TCP did. Its one core receives, sorts and pulls everything, and was
never idle.

## At 1,000 machines

**This was not run.** We asked once for 1,000 one-core machines. After 20 minutes the answer was that none
could be started, and to try later with fewer. Ten minutes later we asked for 512, and after 15 minutes
got the same answer. Later, with the programs of 1785bc2 ready, we asked once more for 1,000. After 20
minutes the answer was the same again. So the verified phases, the crash and the partition at that size are
all still to do.

On one machine, 1,000 processes, emulated as 1,000 nodes, verified a phase
of a million updates each, with two crossings and 62 neighbours. The simulator keeps every promise through a
crash and a split of 16,384 ([the first control plane](80-one-agent-a-node.md)). For 1,000 x 16, `relay plan`
gives 78 neighbours and frames of 13 KiB, a quarter of those at 256 x 16, so expect a lower rate wherever
packets cost CPU.

One machine has too few process ids for 16,000 real processes. So we emulated 1,024 nodes of 16 on 64 machines of
four cores, which could be had at the second asking. **That broke at once**, in [a storm of probes](80-one-agent-a-node.md),
and passed once that was mended. Those runs say nothing of the rate on 1,000 machines, nor of a network on which the first
packet to a quiet peer takes seconds.
