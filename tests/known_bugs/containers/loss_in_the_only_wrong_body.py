"""A phase that changes what is kept after its own commit is misuse, since a loss would undo that
for good. Here the only such phase loses a process before it ends."""

import os
import signal
import sys

import jobs


def work(mode):
    import relay
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 3)
        state = relay.State(checkpoints, updates)
        for phase in state.phases(2):
            if phase == 0:
                state.commit()
                counts.add(0)
                if mode == "loss" and job.rank == 2:
                    os.kill(os.getpid(), signal.SIGKILL)

    relay.Job.join().run_with_recovery(attempt)


if len(sys.argv) > 1:
    work(sys.argv[1])
    sys.exit(0)
if jobs.run(3, "control", seconds=40) != "failed":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(3, "loss", seconds=40)
print("BUG: the update was dropped, and the job ended well" if outcome == "ended" else outcome)
sys.exit({"ended": 1, "failed": 0, "hung": 2}[outcome])
