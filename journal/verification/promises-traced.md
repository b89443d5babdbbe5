# The promise check, with every finding traced

A run of [the check](promises-with-counts.md) on cef35c67 had ended as broken, after 406 jobs. A model that had written none of the code traced each finding
from the records, mended the check, and ran it again with fresh seeds on four cores of a busy machine. No run had a wrong answer or an undone commit.

## The findings

| Report | Jobs | What the records show | Whose |
|---|---|---|---|
| L9: a late host was not admitted | 7 | Its `-n` differed from node rank 0's, which the job had assumed in its absence. No page said so. | The product's: [bug 730](../bugs/730-late-host-of-another-size.md). |
| G18: `broken_link` without a cause | 1 | That link had lost a quarter of its packets for 16 s, at a timeout of 4 s. The job regrouped and finished. | The product's. It fits bug 352, and is still reported. |
| L8, or a hang and B12 | 2 | All hosts with state were killed before a newcomer had restored. The job aborted within 2 s, as the manual says, and only the driver waited. | The driver's. But P11 lacked this exception, and now has it. |
| L1: exit code 0 after a kill | 1 | The process had been replaced three generations earlier, and the host then handed over. | The driver's. |
| No result | 1 | The driver crashed as it filled a rebooted host's table of neighbours. The 97 epochs up to then were right. | The driver's. |

The fresh runs met bug 730 and that abort again, and these. The last three rows are from the trial merge.

| Report | Jobs | What the records show | Whose |
|---|---|---|---|
| A hang | 1 | A job without a directory had shrunk to one host, which was killed before its newcomers had restored. It said that the state was gone, and ended. | The driver's, which waited. |
| 35 of 110 processes died of SIGBUS | 1 | The disk was full, and each died at the first missing page of the client's own mapped record. The other 75 restored the last commit and finished. | The checker's, who had copied sparse files. |
| L1: exit code 0 after an exception | 1 | A regroup had made up for that process, and the host's other one handed over. | The judge's. |
| G13: three launchers' deaths were told after 2.1 to 2.5 s | 1 | There were over 100 hosts, and the first two agents were paused. Two earlier checks saw the like. | The product's or the load's. It is still reported. |
| No phase of threads within 45 s | 2 | In one the wall clock had jumped by 43 s. The other was still delivering 1.4 million items a second, on overloaded cores. | The driver's clock, and the load's. |

The driver now accepts an end among newcomers only if the records show that it had itself removed every process that had restored. With a directory, a new job must
then have the last commit. Each change of a verdict has a planted error. Three new plants at first planted nothing, and were corrected. Nobody else has checked these changes.

## What the check had not covered

Against [the list](list-of-promises.md), the largest gap was the route. Jobs this small choose one or two hops, so the lanes of 256 x 16 had never met these faults.
Every job also set a timeout, which turns the default short one off. The check now has lanes, three hops without them, a pause limit, the short timeout (L7),
a second job on one directory (S13), and the clients for counts and threads.

| Code | Minutes | Jobs | Runs of `relay-kmer` |
|---|---|---|---|
| cef35c67 | 26, the first 7 with the old driver | 705 | 64 |
| A trial merge of the changes that followed it | 5 | 189 | 18 |

On the trial merge, all 62 planted errors and clean runs were judged as wanted.

## What is left

1. Bug 730.
2. Only the project's own tests cover other launchers (L3, L4), slow hosts (L10), several interfaces, UCX, C, Python, strangers, refused memory (S12), damaged files (S8) and old formats (S10).
3. This check does not judge memory bounds, or run at the brief's size.

The clients' records are sparse files of 256 MB each. A plain copy of one large job took 36 GB.
