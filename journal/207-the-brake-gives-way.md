# Handlers that fan out: the brake gives way while items leave

## The problem

Past 2 MiB of overflow memory a handler got one item a turn. That holds back a program that floods a handler which passes items on to a slow target.
But in a search every process is past the mark, and all crawl.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| No brake without a cap | A slow or paused target makes its senders take in the whole flood. |
| Brake only if nothing has left for some milliseconds | The same for a slow target. |
| A handler earns a call for each item that leaves | Credit gathers in some processes, and the poorest sets the pace. |
| **If one call sends twice past the mark, and anything has left since the last time, move the mark by 1 MiB** | A handler that only passes items on is braked as before, and so is one whose target is paused. A cap keeps the old rule. |

## Measured

The machine was a shared Intel Xeon with a load of about 40, and each job had three of its cores. Figures are from two runs in turn. Each item causes two more, 33.5 million in all, on three processes.

| | No cap | A cap of 512 MiB | Ratio | Rank 0's peak without a cap |
|---|---|---|---|---|
| Before | 2.65, 3.15 s | 0.75, 0.68 s | 3.5, 4.6 | 39, 39 MB |
| After | 0.70, 0.69 s | 0.67, 0.72 s | 1.04, 0.96 | 37, 34 MB |

The other ranks' peaks were not read. The price, which was not measured: a handler that fans out, or feeds a later mailbox, no longer holds back a flood for a target that is merely slow.
