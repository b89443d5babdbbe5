"""A container that only some processes make fails the job as misuse, whatever the others do."""

import jobs


def work(mode):
    import time
    import numpy as np
    import relay
    job = relay.Job.join(timeout=3)
    updates = relay.Updates(job)
    relay.Array(updates, 2)
    conveyor = relay.Conveyor(job, np.int64)
    if job.rank == 0 or mode == "control":
        relay.Array(updates, 2, label="extra")
    conveyor.begin()
    while conveyor.advance(True):
        if mode.endswith("slow"):
            time.sleep(0.01)
    updates.finish()


jobs.main(work, ranks=2, modes=["extra", "extra and slow"])
