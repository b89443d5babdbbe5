"""U4: a part is still between finish() and its process's next update, whatever else that calls."""

import sys

import jobs


def work(mode):
    import time
    import numpy as np
    import relay
    job = relay.Job.join()
    updates = relay.Updates(job)
    counts = relay.Array(updates, 2)
    updates.finish()
    if job.rank == 1:
        counts.add(np.array([0, 1]))
    else:
        for _ in range(200):
            if mode == "progress":
                updates.progress()
            time.sleep(0.01)
    has_changed = job.rank == 0 and counts.local.any()
    updates.finish()
    return has_changed


if len(sys.argv) > 1:
    sys.exit(1 if work(sys.argv[1]) else 0)
if jobs.run(2, "control", seconds=40) != "ended":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(2, "progress", seconds=40)
print("BUG: progress() changed the part" if outcome == "failed" else outcome)
sys.exit({"ended": 0, "failed": 1, "hung": 2}[outcome])
