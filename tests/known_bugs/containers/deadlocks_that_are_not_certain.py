"""Processes that wait for each other fail as misuse, in their own loops too."""

import jobs


def work(mode):
    import numpy as np
    import relay
    job = relay.Job.join(timeout=3)
    updates = relay.Updates(job)
    relay.Array(updates, 2)
    conveyors = [relay.Conveyor(job, np.int64), relay.Conveyor(job, np.int64)]
    updates.finish()
    for conveyor in reversed(conveyors) if job.rank == 0 and mode == "order" else conveyors:
        conveyor.begin()
        while conveyor.advance(True):
            pass


jobs.main(work, ranks=2, modes=["order"], nodes=2)
