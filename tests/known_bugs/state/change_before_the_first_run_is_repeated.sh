#!/usr/bin/env bash
# Promise (docs/state.md): a loss changes no result. The program adds to a container between
# restore() and its first loop of phases, and a process is killed in the second phase.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import os, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
def attempt(job):
    updates = relay.Updates(job)
    total = relay.Array(updates, 1)
    state = relay.State(checkpoints, updates)
    state.restore()
    if job.rank == 0:
        total.add([0], 100)
    for phase in state.phases(2):
        if phase == 1 and job.generation == 0 and job.rank == 1:
            os.kill(os.getpid(), 9)
    if job.rank == 0:
        print(total.local[0])
job.run_with_recovery(attempt)
END
result=$(launch 60 -n 4 --emulate-nodes 4 "$1" case.py)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 100)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where a calm run gives 100"
