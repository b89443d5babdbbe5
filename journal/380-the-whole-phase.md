# The customer's whole phase on 256 real machines

## The questions, written before the runs

A short first run, while there is still time to change a default. One machine can't answer these, since its loopback charges nothing for a packet
and its memory is shared by all nodes.

1. With one process a machine, is the plan's choice of two crossings in 8 MiB right? What does one crossing in more memory buy? The floor is 0.5 of raw TCP.
2. Does `relay-kmer` count 25 Gbases there, with each machine holding only its share in 4 GiB?
3. Does a process stay within 8 MiB as seen from outside, where sockets really fill?

Then, on the final code:

4. How long do 80 million updates a process take, beside raw TCP? The floor is 0.7 of its rate, and 0.65 into a hot node.
5. What share of a link of 160 Mbit/s does Relay use, and how long is an empty epoch? It was 51 ms.
6. What do a destroyed machine and five with notice cost a phase of about 35 s? The floor is 1.45 times.
7. On the most machines that can be had: is the record of a kill right when none of it is lost, and is the regroup still 7 s?

## The first run

This is cef35c67 on 256 machines of one core, for 41 core-hours. Every run verified, and [the records](../bench/results/scaling/earlier/one-a-machine.jsonl) have the rest.

| One process a machine | MB/s a node |
|---|---|
| Raw TCP, before, between and after | 29.3, 45.9, 35.7 |
| **8 MiB, one crossing: the default** | **8.0** |
| 8 MiB, two crossings | 7.4 |
| 16 MiB | 13.1 |
| 32 MiB | 22.9 |
| 64 MiB | 26.4, 26.2 |
| 128 MiB | 29.9 |
| For comparison, 16 processes of 8 MiB | 30.6 |

**We had blamed the second crossing for 0.21 of raw TCP, and were wrong.** [Saving it](240-crossings-or-neighbours.md) gained 8%. What counts is a node's memory for each
other node, since that sets the length of a burst and what can be under way. With the 128 MiB that sixteen processes have together, one is as fast as they are.
The manual had advised `RELAY_HOPS=2` as an alternative to more memory, which it is not.

The options were a default that grows for a lone process, or 8 MiB and advice. We kept 8 MiB, which is what users were promised. The larger default would
also apply to each container, and to emulated nodes: at 100 x 1 on one busy machine, 64 MiB took a tiny job from 13 to 52 MiB a process and from 1.2 to 7.7 s. A thousand
emulated nodes would open a million connections. So **the floor of 0.5 holds from 32 MiB on, and is missed at the default**, where it is 0.22.

The count of 25 Gbases took 17.2 s and was right. The fullest process of a phase held 7.3 MiB, without the benchmark's table. An empty epoch took 24.2 ms.

## Do quick retries harm a clean network?

Written before the run. [Retrying after milliseconds](375-a-lossy-link-retries-sooner.md) was tried only between namespaces. On machines whose cores are stolen for tens of milliseconds,
it might retry packets that were not lost, and slow the main job. We time it in turn with cef35c67 on 64 machines, and take it out if it loses.

It stays. [Uniform phases](../bench/results/scaling/earlier/quick-retries.jsonl) took 12.2, 12.0 and 11.6 s for 12.6, 12.4 and 11.3 before, and hot ones 7.2, 7.9 and 8.3 for 8.0, 8.5 and 8.0. As many packets were sent again.

## The final code on 256 machines

This is a36902c4. [The manual](../docs/scaling.md) has its times, and [the list](../bench/results/scaling/runs.md) every run. All of Relay's verified.

| Question | Answer | Floor | bba8e21 |
|---|---|---|---|
| The whole phase, 528 s: share of raw TCP just before and after | **0.58**, 0.70 | 0.7 | |
| Two million a process, over the raw TCP before each | **0.68, 0.63** | 0.7 | 0.71, 0.65, in turn |
| Into a hot node | **0.57**, 0.74 | 0.65 | 0.54, in turn with the first |
| One process a machine, in 8 MiB; in 64 | **0.17**; 0.76 | 0.5 | |
| Links of 160 Mbit/s: share of the link | **0.69, 0.69** | | Before it, on other machines, 0.71 to 0.82 |
| An empty epoch, ms | 19.8 | 25 | 51.8, in turn |
| A destroyed machine, over a calm phase of 30 s | 1.45 | 1.45 at 35 s | |
| Five machines with notice | 1.37 | A goal of 1.1 | |

**On these machines the new data path gains nothing in bulk.** bba8e21 was 4% faster in both pairs, where emulation had promised us 25%. We don't know whether so little is real: it ran second, and the same
phase took the new code 15.4, 14.6 and later 14.0 s. The job has 17% of the median machine's core, and the tunnel, the interrupts and the host take 47%. [The run with the path half built](221-does-the-new-path-win-on-real-machines.md) had said so,
and we went on saving Relay's own cycles, because only those could be timed on one machine. Here only fewer bytes and packets would pay.

**The whole phase took longer than the 452 s of 6ffafa6**, but raw TCP had 55 to 67 MB/s, where it had 89 then. Only the share can be compared, which was 0.51.
To save machine time, raw TCP moved an eighth of the phase's bytes each time.

Under the cap, raw TCP did not finish within 120 s, and was not run again. Nor was bba8e21 run there, so **a loss on capped links is not ruled out**.

A destroyed machine added 13.7 s, of which 10.9 passed before the news. On a phase of 35 s that would be 1.39 times.
