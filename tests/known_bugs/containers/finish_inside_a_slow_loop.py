"""A finish() inside an epoch whose end another process awaits fails the job as misuse."""

import jobs


def work(mode):
    import time
    import numpy as np
    import relay
    job = relay.Job.join(timeout=3)
    updates = relay.Updates(job)
    relay.Array(updates, 2)
    conveyor = relay.Conveyor(job, np.int64)
    conveyor.begin()
    if job.rank == 0 and mode != "control":
        updates.finish()
    while conveyor.advance(True):
        if mode.endswith("slow"):
            time.sleep(1)
    updates.finish()


jobs.main(work, ranks=2, modes=["inside and slow"])
