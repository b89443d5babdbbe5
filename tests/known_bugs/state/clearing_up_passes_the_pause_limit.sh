#!/usr/bin/env bash
# Promise (docs/guarantees.md): the pause limit spares Relay's own long work. The disk takes 0.4 s
# to remove a file, and rank 0 removes the files of all.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import numpy as np, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
updates = relay.Updates(job)
counts = relay.HashMap(updates)
for phase in relay.State(checkpoints, updates).phases(8):
    counts.add(np.arange(job.rank, 2_000 if phase else 200_000, job.size))
updates.finish()
END
strace -o /dev/null true || verdict 2 "strace can't run"
timeout -s KILL 110 strace -f -qq --seccomp-bpf -o /dev/null -e trace=unlink,unlinkat \
  -e inject=unlink,unlinkat:delay_enter=400ms \
  relay run --no-pin -n 8 --pause-limit 2 --checkpoint-dir saved "$1" case.py 2>log &&
  verdict 0 "OK: the job finished"
grep -m 1 'rank 0.*pause limit' log || verdict 2 "the job failed for another reason"
verdict 1 "BUG: rank 0 was dropped while it removed an older commit"
