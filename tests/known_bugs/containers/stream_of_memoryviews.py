"""A call that is given a view of counters "reads it as it was when the call began"."""

import sys

import jobs


def work(mode):
    import numpy as np
    import relay
    job = relay.Job.join()
    updates = relay.Updates(job)
    counts = relay.Array(updates, 2_000_000)
    counts.local[:] = 1
    wrap = memoryview if mode == "trigger" else np.asarray
    batches = [(0, wrap(part)) for part in np.array_split(counts.local, 4)]
    total = 0
    for items, _ in relay.Conveyor(job, np.int64).stream(batches):
        total += int(items.sum())
        counts.add(np.arange(0, counts.size, 1000))
        updates.progress()
    updates.finish()
    return total != counts.size


if len(sys.argv) > 1:
    sys.exit(1 if work(sys.argv[1]) else 0)
if jobs.run(1, "control", seconds=40) != "ended":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(1, "trigger", seconds=40)
print("BUG: altered values arrived" if outcome == "failed" else outcome)
sys.exit({"ended": 0, "failed": 1, "hung": 2}[outcome])
