"""U9: a target whose wait ends by itself holds its senders back, and takes no more memory.

It has no disk for a scratch file.
"""

import os
import sys

import jobs


def work(mode):
    import time
    import numpy as np
    import relay
    job = relay.Job.join()
    updates = relay.Updates(job)
    counts = relay.Array(updates, 2, float)
    conveyor = relay.Conveyor(job, np.int64)
    conveyor.begin()
    if job.rank == 0:
        counts.add(np.ones(5_000_000, int))
    end = time.monotonic() + 3
    while job.rank == 1 and time.monotonic() < end:
        if mode == "closed":
            conveyor.advance(True)
    with open("/proc/self/status") as status:
        peak = next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))
    updates.finish()
    while conveyor.advance(True):
        pass
    return job.rank == 1 and peak > 90 << 20


os.environ["TMPDIR"] = "/dev/shm"
if len(sys.argv) > 1:
    sys.exit(1 if work(sys.argv[1]) else 0)
if jobs.run(2, "control", seconds=40) != "ended":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(2, "closed", seconds=40)
print("BUG: the target took memory where waiting would have done" if outcome == "failed" else outcome)
sys.exit({"ended": 0, "failed": 1, "hung": 2}[outcome])
