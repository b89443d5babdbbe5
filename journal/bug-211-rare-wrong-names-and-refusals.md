# Bug 211: rare seeds of the simulator have a wrong name or a refused majority (open)

**Found by** the simulator.

**How it shows.** In 4 of 146,000 fresh mixed seeds at timeouts of 2, 10 and 30 s, and in none of 171,000 at 4 s. They have four different causes.

| Seed | Timeout | What the checker says | Cause |
|---|---|---|---|
| 631005659 | 30 s | A healthy rank is named | A firewall refuses calls for 31 s, and a cut of 7.5 s makes TCP back off. Packet loss then takes its tries at 13 s and 26 s, and the next would be at 52 s. So one connection carries nothing for the whole timeout, and can't be replaced |
| 631013049 | 30 s | A rank names one that runs on its own host | A host freezes for 75 s with the last vote on a succession. The other is a minority, and refuses its processes, one of which is paused. The vote then arrives. The refusal can't be taken back, so the paused process is lost to the new generation, before it has read that |
| 633024101 | 10 s | A majority was refused, although it was never parted | A firewall resets the unsigned connections of a host that is then paused, and it is named: [bug 69](bug-69-paused-host-named.md). Another host chooses to leave, and the third is no quorum. 727002946 at 30 s is the same with two paused hosts |
| 634018928 | 2 s, signed | The same | A cut of 1.86 s heals between two calls, and its other end is paused and can't call back: [bug 190](bug-190-cut-just-under-the-timeout.md). The rest is as in the row above |

Of 1,000,000 fresh mixed seeds at 7c30280, a quarter at each timeout, seven broke a rule. All seven do at 65b7d43 too, and none has been traced. Five have a wrong name, all at 2 s: 385370054, 385414070 and 3069912166, and with signing
366328492 and 3347563805. Two have late news ([bug 142](bug-142-rare-late-news.md)), at 10 s with signing: 1736212837 and 1736232578.

**Given up**, for the table's last two, for the reasons that bugs 69 and 190 give. The refusal that follows is right: the named host has the lowest rank, so it wins a tie, and might go on by itself.

**Left to try.** For the first, limit the back-off of plain connections as is done for signed ones, where the kernel can. The simulator's TCP would have to learn that too.
In the second, Relay names a process that it has put out of the job, and the checker counts that only from when the process has read its refusal. The checker may be wrong there, and has been left as it is.

**Tests.** `known_bugs.211-seed_*`, which are expected to fail.
