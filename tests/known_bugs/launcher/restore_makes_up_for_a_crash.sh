#!/usr/bin/env bash
# Promise (docs/launchers.md): relay run exits with 0 only if the job made up for a crash. Here it only restores.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >survivors.py <<'END'
import os, sys, relay
checkpoints = relay.Checkpoints()
def attempt(job):
    if job.generation > 0 and sys.argv[1] == "regroup":
        return
    updates = relay.Updates(job)
    total = relay.Array(updates, 1)
    state = relay.State(checkpoints, updates)
    for phase in state.phases(3):
        if job.generation > 0:
            return print(f"left before phase {phase}")
        if (job.rank, phase) == (2, 1):
            os.kill(os.getpid(), 9)
        total.add(0)
job = relay.Job.join()
try:
    attempt(job)
except relay.JobFailed:
    job = job.regroup()
    attempt(job)
job.leave()
END
run() { timeout 40 relay run -n 3 --emulate-nodes 3 --no-pin --checkpoint-dir "$1" "$python" survivors.py "$1" >log; }
run regroup && verdict 2 "the control went wrong"
run restore
code=$?
grep -q "left before phase" log || verdict 2 "the survivors did not restore"
((code == 0)) && verdict 1 "BUG: a rank crashed, phases are undone, and the exit code is 0"
verdict 0 "OK: the exit code is $code"
