#!/usr/bin/env bash
# Promise (docs/launchers.md): relay run exits with 0 only if the job made up for a crash. Here the survivors hear of it
# before they try the next commit, and then only restore.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
cat >survivors.py <<'END'
import os, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints(directory="saved")
def attempt(job):
    updates = relay.Updates(job)
    total = relay.Array(updates, 1)
    state = relay.State(checkpoints, updates)
    state.restore()
    if job.generation > 0:
        return print(f"left before phase {state.phase}")
    while state.phase < 3:
        total.add(0)
        state.commit()
        if job.rank == 2:
            os.kill(os.getpid(), 9)
        relay.Collectives(job).barrier()
try:
    attempt(job)
except relay.JobFailed:
    job = job.regroup()
    attempt(job)
job.leave()
END
timeout 60 relay run -n 3 --emulate-nodes 3 --no-pin "$1" survivors.py >log
code=$?
grep -q "left before phase" log || verdict 2 "the survivors did not restore"
((code == 0)) && verdict 1 "BUG: a rank crashed, two phases are undone, and the exit code is 0"
verdict 0 "OK: the exit code is $code"
