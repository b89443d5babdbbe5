"""Y2: Python converts items only where none is altered."""

import sys

import jobs


def work(mode):
    import numpy as np
    import relay
    edges = np.array([1, 2]) if mode == "trigger" else [(1, 2)]
    conveyor = relay.Conveyor(relay.Job.join(), [("edges", "i8,i8", 2)])
    try:
        conveyor.exchange(0, [(edges,)])
    except (TypeError, ValueError):
        return False
    return True


if len(sys.argv) > 1:
    sys.exit(1 if work(sys.argv[1]) else 0)
if jobs.run(1, "control", seconds=40) != "ended":
    print("the control went wrong")
    sys.exit(2)
outcome = jobs.run(1, "trigger", seconds=40)
print("BUG: altered values arrived" if outcome == "failed" else outcome)
sys.exit({"ended": 0, "failed": 1, "hung": 2}[outcome])
