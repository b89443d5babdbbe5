"""A break out of a stream fails the job as misuse, at the script's next call of Relay."""

import jobs


def work(mode):
    import numpy as np
    import relay
    job = relay.Job.join()
    updates = relay.Updates(job)
    relay.Array(updates, 2)
    numbered = enumerate(relay.Conveyor(job, np.int64).stream([(0, [1])]))
    for _ in numbered:
        if mode == "break":
            break
    updates.finish()


jobs.main(work, ranks=2, modes=["break"])
