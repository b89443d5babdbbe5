#!/usr/bin/env bash
# Promise (docs/guarantees.md): a loss changes no result. A value is halved between two loops of
# phases, and a process is killed in the second.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import os, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
def attempt(job):
    state = relay.State(checkpoints, relay.Updates(job), step=64)
    list(state.phases(1))
    state.values["step"] //= 2
    for phase in state.phases(3):
        if phase == 2 and job.generation == 0 and job.rank == 1:
            os.kill(os.getpid(), 9)
    if job.rank == 0:
        print(state.values["step"])
job.run_with_recovery(attempt)
END
result=$(launch 60 -n 4 --emulate-nodes 4 "$1" case.py)
[[ -n $result ]] || verdict 2 "the job gave no result"
((result == 32)) && verdict 0 "OK: the result is right"
verdict 1 "BUG: the result is $result, where a calm run gives 32"
