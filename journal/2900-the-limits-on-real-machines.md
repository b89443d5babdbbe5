# Does a job outlive all its faults on real machines?

## The questions, written before the runs

One machine has no tunnels, no stolen time and one kernel for all hosts, so it can't answer these.

1. Do 4,096 processes on 256 machines go on and verify through every fault of the soak in one job, and with a slow host and dead paths too? At 54538ec7 the commit was lost.
2. Is a rack's cut told to all within the timeout plus 2 s? It was 33 to 35 s, and the last host heard 6 to 9 s later.
3. Does SIGTERM to every fifth host cost one regroup and no work?
4. Do 1,000 machines start, verify and outlive a kill?
