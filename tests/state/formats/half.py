"""Wrote python-6.tar.gz, whose first phase was cut short. It must go on running with that release.

With the argument `doomed`, every process dies at a slice that begins after some were committed.
"""

import os
import sys

import relay

SLICES = 60

job = relay.Job.join()
updates = relay.Updates(job)
counts = relay.Array(updates, SLICES)
state = relay.State(relay.Checkpoints(), updates)
made = []


def make(number, add):
    made.append(number)
    if "doomed" in sys.argv and len(made) == 12:
        os.kill(os.getpid(), 9)
    add([number], number + 1)


# A directory that is read-only can be restored, but takes no further commit.
if "restores" in sys.argv:
    state.restore()
    sys.exit(0)
state.run_resumable(counts, SLICES, make, phase=0)
assert (counts.local == counts.local_indices + 1).all()
sys.stdout.write(f"made {len(made)}\n")
