"""Containers that differ fail the phase as `misuse`. Here one process has destroyed all its own."""

import sys

import jobs


def work(mode):
    import time
    import relay
    job = relay.Job.join()
    updates = relay.Updates(job)
    relay.Array(updates, 2)
    updates.finish()
    relay.Collectives(job).barrier()
    try:
        if job.rank == 0 or mode == "control":
            return updates.finish()
        del updates
        while job.failure is None:
            time.sleep(0.01)
        raise job.failure
    except relay.JobFailed as failure:
        print(failure.reason)
        return failure.reason != "misuse"


if len(sys.argv) > 1:
    sys.exit(1 if work(sys.argv[1]) else 0)
if jobs.run(2, "control", seconds=40, nodes=2) != "ended":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(2, "drop", seconds=40, nodes=2)
print("BUG: the reason is not misuse" if outcome == "failed" else outcome)
sys.exit({"ended": 0, "failed": 1, "hung": 2}[outcome])
