"""A job in which every process keeps to the documented loops ends. A clear error will do.

A phase of counters is open while a conveyor runs. One process waits in add() and serves only the
counters; another waits in stream() or exchange() and serves only the conveyor.
"""

import jobs


def work(mode):
    import numpy as np
    import relay
    job = relay.Job.join()
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    conveyor = relay.Conveyor(job, np.int64)
    keys = np.arange(2_000_000)
    if mode == "exchange":
        counts.add(keys[:len(keys) // (job.rank + 1)])
        conveyor.exchange(0, [job.rank])
    else:
        kept = []
        targets = np.maximum(keys % (job.size + 1) - 1, 0)  # Rank 0 gets two shares.
        for items, _ in conveyor.stream([(targets, keys)] * 5):
            counts.add(items) if mode == "stream" else kept.append(items)
        for items in kept:
            counts.add(items)
    updates.finish()


jobs.main(work, ranks=3, modes=["stream", "exchange"])
