# What does an empty job of 4,096 processes spend its time on?

## The problem

`relay run -n 4096 --emulate-nodes 256 relay-bench --items 0` took 13 s on 32 cores, most of it in the kernel. The suspects were exec, dynamic linking
and the launcher's descriptor table. That guess was wrong: in a profile of 1,024 processes, fork, exec and the dynamic linker had about 4% together.
The time goes into the three conveyors that `relay-bench` makes, and above all into their memory.

## What was found

These profiles are from three cores of a busy Intel machine, one run each.

| Finding | Change | By itself |
|---|---|---|
| At 32 x 16 a pool has 4 MiB. It was allocated on small pages, zeroed, mapped, and then copied to huge pages: half of the profile. | Collapse it while each huge page has one small page, and allocate the rest afterwards. | 16.4 s in the kernel became 6.9 |
| Every process decoded the whole roster. | [Share it](301-one-roster-a-node.md). | Not timed at this size |
| The first and third hop each called every neighbour, for the same descriptors. | Call once. | 15 fewer handshakes for each process and conveyor; not timed |
| A member that had no roster yet told callers to try later, and they did. | Leave them in the queue. | 43,844 TCP connections at 128 x 16 became 24,765, which is the fewest possible |
| Asked about a slow call, the agent had the kernel list all listeners: 9% of the profile at 256 x 16. | Look up the one listener. | Not timed |
| At 256 x 16 the pools fall just short of one huge page. So 16 processes map and unmap each small page: about a quarter of the profile. | Fill the page up, out of the bound's allowance for the job, which the roster no longer needs. | See below |

**The trap:** a smaller job has other buffers, and so another profile. With only the first four changes, the real job gained nothing on an idle Zen 3 of 32 cores:
16.6, 14.7 and 15.1 s, against 21.1, 14.1 and 13.5 at bba8e21. Its pools never reached the code that had been mended. The last two rows came from profiling the real size.

## The result

These are from a Zen 3 of 32 cores that ran nothing else, old and new in turn, and every run verified. **The median is 0.58 of the old one, so the goal of a half was missed.**

| 256 x 16, seconds | bba8e21 | e1224379 |
|---|---|---|
| The empty job | 18.4, 11.4, 13.0 | 7.4, 7.5, 8.0 |
| Its processor time in the kernel | 405, 211, 251 | 124, 124, 129 |
| With 100,000 items each, once: the whole job, and its phase | 16.1 and 1.50 | 11.0 and 1.27 |

The trial switches of 232ad055, since reverted, ran once each after the run of 8.0 s. The host was busier then, so only large differences count.

| Variant | Seconds | In the kernel | Verdict |
|---|---|---|---|
| The huge page is not filled up | 9.4 | 195 | |
| Callers are put off as before | 8.6 | 138 | |
| Not filled up, and neighbours map pages as they touch them | 8.3 | 157 | Lost: the faults move into the phase, which took 1.65 s for 1.27 |
| The gateway's pool is allocated as it is touched | 6.7 | 97 | Not taken: a shortage of memory would strike in a phase, and not when the conveyor is made |

## What is left

1. `munmap` has 16% of the profile and `madvise` 14%, and one spin lock's release 19%. The likely cause is the gateway's 340 small pages, and the page allocator's lock.
   A plan that dealt memory out in whole huge pages would end that, and the filling up too. Other shapes still have pools of small pages.
2. Planning and route tables have about 15%, since each process works out the whole job's plan for each conveyor. The partitions could be kept for a generation.
3. `relay-bench` makes two full-sized conveyors only to verify and add up. They were left alone, so that the job stays the same as the old one.
