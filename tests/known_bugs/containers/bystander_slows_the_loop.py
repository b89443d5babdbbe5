"""A conveyor may feed sums of floats while a third process keeps its epoch open."""

import jobs


def work(mode):
    import numpy as np
    import relay
    total = 1_500_000
    job = relay.Job.join()
    updates = relay.Updates(job)
    counts = relay.Array(updates, 3, float)
    conveyor = relay.Conveyor(job, np.int64)
    conveyor.begin()
    pulled = pushed = 0
    is_closed = job.rank == 2 and mode == "control"
    while conveyor.advance(is_closed):
        items = conveyor.pull().items
        pulled += len(items)
        if job.rank == 0:
            counts.add(items)
            if pulled == total and not is_closed:
                is_closed = conveyor.push(2, [0]) == 1
        elif job.rank == 1 and not is_closed:
            pushed += conveyor.push(0, np.ones(min(total - pushed, 50_000), int))
            is_closed = pushed == total
        elif pulled:
            is_closed = True
    updates.finish()


jobs.main(work, ranks=3, modes=["open"])
