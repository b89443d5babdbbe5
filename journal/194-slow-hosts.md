# Which host sets the pace? The kernel's counts tell, and full queues don't

**The problem.** One host with a tenth of the processor or of the link costs 12 or 8 times a calm phase, and nothing named it. A rule that drains must also not take a hot target, or a rank with serial work, for slow.

All figures are from namespaces on a shared machine, over 2 s of `relay-bench --resume`.

| Sign | The slow host | The others | |
|---|---|---|---|
| Time outside naps, beside nine spinning processes | 0.04 to 0.09 | 0.10 to 0.13 | Wrong: a nap includes the wait for a core |
| Queues toward it are full, when it is stopped 90% of the time | 0.32 to 0.49 | 0.19 to 0.20 | Weak |
| **Time in which it wants a core**, with the scheduler's delay | 0.99 | 0.17 | |
| **... and the share of that which it gets** | 0.05 | 0.57 | Serial work and hot targets get their usual share |
| **Time with data in transit** (`tcpi_busy_time`), at 5 Mbit/s among 50 | 1.00 | 0.14 to 0.27 | About 0.4 in a calm job |
| The same with 5% loss, among three hosts | 0.92 | 0.52 | |

The control thread reads these every 2 s, so the data path pays only an addition for each nap. It looks at sockets that the application owns by their numbers, and checks their cookies afterwards.
Agents send the sums to the lowest, and only while items move. `relay status` applies the same function to its own readings. Three findings name a host, which took about 9 s from the fault.

- **A wrong guess.** I took a host with 1.5 times the others' deliveries for hot. But one with a slow link has 5 to 8 times theirs, once they have finished their round. It is now compared with their long-run rate too.
- Among three hosts, the healthy ones have half their paths through the slow one, and one was named with it. A link must now be in transit for three quarters of the time.

**Left.** A slow host could get fewer partitions instead of leaving. A low clock rate is not seen, since such a host gets all the time that it asks for. Links over UCX have no such count.
