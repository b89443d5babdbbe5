# Where does the time of the customer's phase go?

## The question, written before the runs

The resumable count of 80 million updates a process, with its table and its commit, has never run on 256 machines. How far is it from what their links and cores
allow, and is the rest spent working, in a tail, or waiting? One machine can't say: it has no tunnels, no slow machines, and not the memory for 4,096 tables.
Sixteen tables with their commits need 5 GB, so the machines have two cores and 8 GiB.

## Before the link, the tables and the commits were rebuilt

This is 08f545a7 on 256 machines of 16 processes, without a cap, at a twentieth of the size: 4 million updates a process, and then a commit. It verified.
We stopped the full size after 150 s, since at 19 MB/s a node it would have passed the limit that we had given it, and other runs were waiting for machines.

| Step | Half of the machines had ended, s | 90% | The last | MB from a node |
|---|---|---|---|---|
| Pushing | 12.8 | 14.5 | 28.5 | 330 |
| Finishing | 29.4 | 29.4 | 29.5 | 86 |
| The commit | 45.3 | 45.3 | **45.7** | 128 |

Connecting took another 4.6 s before that, and the first restore, of nothing, 2.8 s.

**The limit** is about 3.4 s. Raw TCP took the median machine 4.5 s for 512 MB. A count needs 5.5 bytes and a key of the table about 9 bytes of parity, which makes 390 MB a node.
With its own slowest machines raw TCP took 18 s, and then the limit is 14 s.

Over the whole run the median machine computed for 9% of the time, was in the job's system calls for 6%, in the tunnel and interrupts for 16%, had 7% stolen, and was **idle for 61%**. No disk was used.
It waited for one machine, of which 68% was stolen and only 7% idle. That one was the last both in pushing and in the commit. In the longer run another was the slowest every half minute.

So it is the tail first: half of the pushing's time is one machine's. Slices that any process can make would spare it its sending. Then come the commit's 16 s for a quarter of the bytes, and then bytes and packets, which are what the slow machine pays for.
