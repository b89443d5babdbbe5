"""Python: a script that ends by sys.exit(3) is named by any epoch that begins later."""

import sys

import jobs


def work():
    import time
    import numpy as np
    import relay
    job = relay.Job.join()
    if job.rank == 2:
        while job.failure is None:
            time.sleep(0.01)
        sys.exit(3)
    job = job.regroup()
    try:
        relay.Conveyor(job, np.int64).exchange(targets=0, items=[1])
    except relay.JobFailed:
        job.regroup()
        return 0
    return 1


if len(sys.argv) > 1:
    sys.exit(work())
outcome = jobs.run(3, "regroup", seconds=40)
print("BUG: the process was in no list" if outcome == "failed" else outcome)
sys.exit({"ended": 0, "failed": 1, "hung": 2}[outcome])
