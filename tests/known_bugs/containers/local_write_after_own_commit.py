"""A phase that changes what is kept after its own commit is misuse, since a loss would undo that
for good. Here it writes to its own part."""

import sys

import jobs


def work(mode):
    import relay
    updates = relay.Updates(relay.Job.join())
    counts = relay.Array(updates, 2)
    state = relay.State(relay.Checkpoints(), updates)
    for _ in state.phases(2):
        state.commit()
        if mode == "control":
            counts.add(0)
        else:
            counts.local[0] += 1


if len(sys.argv) > 1:
    work(sys.argv[1])
    sys.exit(0)
if jobs.run(2, "control", seconds=40) != "failed":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(2, "write", seconds=40)
print("BUG: the write was not refused" if outcome == "ended" else outcome)
sys.exit({"ended": 1, "failed": 0, "hung": 2}[outcome])
