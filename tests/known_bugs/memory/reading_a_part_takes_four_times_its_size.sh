#!/usr/bin/env bash
# Promise (docs/results.md): reading a part takes up to about twice its size in memory. This one
# was changed in four later phases.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >write.py <<'END'
import numpy as np, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
updates = relay.Updates(job)
counts = relay.HashMap(updates, name="counts")
for phase in relay.State(checkpoints, updates).phases(5):
    some = np.random.default_rng(phase).integers(4_000_000, size=450_000)
    counts.add(some if phase else np.arange(4_000_000))
END
cat >read.py <<'END'
import resource, relay
def peak():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
counts = relay.Results("saved").open("counts")
before = peak()
size = sum(column.nbytes for column in counts[0])
print(100 * (peak() - before) // size)
END
launch 90 -n 1 --checkpoint-dir saved "$1" write.py || verdict 2 "the job failed"
percent=$("$1" read.py) || verdict 2 "the reader failed"
((percent < 300)) && verdict 0 "OK: reading took $percent% of the part's size"
verdict 1 "BUG: reading took $percent% of the part's size"
