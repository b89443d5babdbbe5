"""Wrote the directories in python-*.tar.gz, and checks every entry that it restores. It must go on
running with the release of each format.

Arguments: DIRECTORY END. It runs phases up to END.
"""

import sys

import numpy as np
import relay

KEYS = 40

job = relay.Job.join()
checkpoints = relay.Checkpoints(directory=sys.argv[1])
updates = relay.Updates(job)
steps = {np.int32: -3, np.int64: -5, np.uint32: 7, np.uint64: 9, np.float32: 0.5, np.float64: 1.5}
arrays = {dtype: relay.Array(updates, KEYS, dtype) for dtype in steps}
maps = {dtype: relay.HashMap(updates, dtype) for dtype in steps}
state = relay.State(checkpoints, updates, diary=[])
state.restore()
if job.rank == 0:
    sys.stdout.write(f"restored {state.phase}\n")

keys = np.arange(job.rank, KEYS, job.size)
for number in state.phases(int(sys.argv[2])):
    state.values["diary"].append(number)
    for dtype, step in steps.items():
        arrays[dtype].add(keys, (keys * step).astype(dtype))
        maps[dtype].add(keys, (keys * step).astype(dtype))

assert state.values == {"diary": list(range(state.phase))}
right = 0
for dtype, step in steps.items():
    right += np.count_nonzero(arrays[dtype].local == keys * step * state.phase)
    own_keys, sums = maps[dtype].local_entries()
    right += np.count_nonzero(sums == own_keys.astype(np.int64) * step * state.phase)
sys.stdout.write(f"right {right}\n")
updates.finish()
