"""Commits bools with "min" that are never updated. See README.md."""

import numpy as np
import relay

job = relay.Job.join()
checkpoints = relay.Checkpoints()
updates = relay.Updates(job)
record = np.dtype([("count", "u1"), ("inner", [("size", "u2"), ("flags", "?", (2, 2))])])
arrays = [relay.Array(updates, 4, dtype, operation="min", name=name)
          for name, dtype in [("one", np.bool_), ("row", (np.bool_, 8)), ("record", record)]]
for _ in relay.State(checkpoints, updates).phases(1):
    arrays[0].update([0], False)
