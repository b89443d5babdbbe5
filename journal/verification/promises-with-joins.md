# The promise check with joins, partial starts and over 100 hosts

A model that had written none of the code brought [the list](list-of-promises.md) up to date, and extended [the last check](promises-with-notices.md).
Hosts were network namespaces, on six cores of a very busy machine, and the campaigns' seeds were fresh. All 44 planted errors and clean runs were judged as wanted.

| Jobs | At 4029fbf8 | At a31ba13b |
|---|---|---|
| Conveyors and containers, with 2,560 faults in all | 180 | 78 |
| The same on 104 to 116 hosts: kills, launcher kills, reboots, pauses, notices, splits | 15 | 2 |
| A State with copies, or with parity and resumable phases | 283 | 63 |
| Notices and drains with a directory | 31 | 12 |
| `--join` with the shared, an old or an empty disk | 33 | 12 |
| `--min-nodes` | 38 | 15 |

No item was lost, repeated or out of order, no `done` was early, and no restored value was wrong for its phase. Forty runs of `relay-kmer` gave no wrong answer.

## What did not hold at those commits

| Promise | What happened | Seen |
|---|---|---|
| B13, B14 | A host joined with an old or empty disk at the directory's path, and all the other processes were killed as it was admitted. It silently went on alone from its own disk, as from phase 1 after 3 was confirmed. The shared directory stayed whole. | 3 of 3 tries, and in campaigns |
| B12 | The host of rank 0 came back with a recent copy of the directory. It claimed that, and the whole job aborted. | 3 of 3 tries, and in campaigns |
| B12 | A newcomer with another disk aborted a job that had only one other host left, instead of being dropped. | In campaigns |
| P11 | Two hosts crashed and a third called `leave()`, while the only stayer had not been through a restore. `leave()` threw, and the state was gone. The manual allows this. | 1 job |
| L9 | A late host was refused, since its `-n` differed from what the job had assumed in its absence. | 1 job |
| G18 | 25% packet loss for 14 s gave `broken_link`, at a timeout of 4 s. | 1 job |
| G13 | Among 110 hosts, the death of the first four launchers was told after 2.8 s. | 1 job |
| B9, perhaps | An unharmed `relay-kmer count` took over 40 s beside four jobs of about 110 hosts, and was killed. Ninety reruns on other cores took at most 2 s. | 1 run |

## Mistakes of the check itself

Nobody else has checked these corrections.

- The judge now knows notices. It wants one behind each hand-over, a hand-over after each lone notice, and exit code 0, and counts no hand-over as a loss.
- An earlier "hang" was the driver's. It drained a host that was just leaving, was refused, and waited all the same, while the job went on committing.
- In three jobs the driver killed all the hosts that held state, and spared only newcomers. Just that case may now be told that the state is gone.
- In four jobs the new driver did not expect a hand-over that had won a race with its next fault.

## Changed tests

| Change | Verdict |
|---|---|
| Simulator: `may_miss_farewell` | Weaker than it need be. An order to evict excuses even if it never took effect. |
| Simulator: an order that lay with a sleeper | Weaker than it need be. It excuses any paused agent, and not just one that had the order. |
| Simulator: `is_behind_a_second_cut` | Weaker than P4, and it also excuses a crash on the teller's own side. With all three narrowed, 22,000 mixed seeds passed. |
| Simulator: an unfit spare in `vacated_at` | Fair. Unfit members were already excused. |
| `may_be_gone` in the checker of commits | Stricter, except that the loss of all heirs now excuses too. |
| The stale invitation under Slurm | It tested nothing, since the next job's file had another name. Mended. |
| Replays by strangers | A launcher's call was not replayed at the other ports that now hear it. Mended. |
| `relay-kmer` | As strict, but for a dump named `.KFF`, which has a test again. |
| A newcomer with another disk | Weaker. The newcomer is no longer told why it was dropped, so the old assertion failed 11 times of 11. |
| `kill-among-1000` | As strict. It prints the same figures with and without `--sparse`. |

Each mended test passed 20 times, ten of them beside a busy loop.
