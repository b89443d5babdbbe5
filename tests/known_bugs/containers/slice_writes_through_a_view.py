"""A change that a loss would count twice is refused. Here a slice of a resumable phase makes one
through a view that was taken before the phase."""

import os
import signal
import sys
import tempfile

import jobs


def work(mode):
    import relay
    checkpoints = relay.Checkpoints()

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 12)
        state = relay.State(checkpoints, updates)
        state.restore()
        view = counts.local

        def make(number, add):
            view[0] += 100
            add(range(12))
            if mode == "loss" and job.generation == 0 and job.rank == 2 and number > 5:
                os.kill(os.getpid(), signal.SIGKILL)

        state.run_resumable(counts, 12, make)
        total = relay.Collectives(job).all_reduce(int(counts.local.sum()))
        if total != 1344 and job.rank == 0:
            with open("wrong-total", "w") as file:
                file.write(str(total))

    relay.Job.join().run_with_recovery(attempt)


if len(sys.argv) > 1:
    work(sys.argv[1])
    sys.exit(0)
with tempfile.TemporaryDirectory() as folder:
    sys.argv[0] = os.path.abspath(sys.argv[0])
    os.chdir(folder)
    if jobs.run(4, "loss", seconds=40, nodes=4) == "hung":
        sys.exit(2)
    is_wrong = os.path.exists("wrong-total")
print("BUG: the writes were counted twice" if is_wrong else "the total is right, or was refused")
sys.exit(1 if is_wrong else 0)
