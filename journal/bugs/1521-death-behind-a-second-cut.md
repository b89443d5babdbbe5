# Bug 1521: a list can lack a death behind a second cut (open)

**Found by** the simulator: seed 113720 of `faults-beside-a-paused-majority`, at a timeout of 30 s. The seed has drifted, but its faults still show it under other delays, in about 1 run of 70.

**How it shows.** A link dies. 11 s later one of its ends is cut off with another host, whose launcher is then killed. The first list comes a timeout after the link died, and names only that end. The dead host is in the next list.

**Cause.** A host that falls silent well after a first does not hold up the news of the first.

**No fix is possible** that keeps the news on time. In one run the second host is dead. In another it runs, and its cut heals before its timeout, so it must not be named. No packet of its arrives in either before the first list is due.
The regroup does wait for it, so no work is begun with a dead host.

**Tests.** `known_bugs.1521-seed_*` run `death-behind-a-second-cut`, which has those faults, and `second-silent-host` without its excuse. They are expected to fail.

**Seen since, and not traced.** On real processes at a timeout of 4 s, a host rebooted, and 0.1 s later another lost its address for 1.8 s, in which its launcher was killed.
In 6 runs of 21 the first list lacked that one, and the next had it a second later. At the default timeout that was so in none of 10.
