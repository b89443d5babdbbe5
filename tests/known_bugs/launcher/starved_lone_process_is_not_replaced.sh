#!/usr/bin/env bash
# Promise (docs/state.md): a process that is refused memory is lost as if it had been killed, so --restart replaces it.
# Here it is the only one on its host. With CONTROL=1 it is killed.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
python=$1
cat >starved.py <<'END'
import os, time, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
def attempt(job):
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    for phase in relay.State(checkpoints, updates).phases(30):
        counts.add([phase])
        time.sleep(0.1)
        if phase == 2 and job.generation == 0 and job.rank == 2:
            if os.environ.get("CONTROL"):
                os.kill(os.getpid(), 9)
            raise MemoryError
    print("ends with", job.size)
    updates.finish()
job.run_with_recovery(attempt)
END
for node in 0 1 2 3; do
  relay run -n 1 --nodes 4 --node-rank "$node" --rendezvous "$rendezvous" --no-pin --restart \
    "$python" starved.py >"log$node" 2>&1 &
  launchers+=($!)
done
within 90 'grep -q "ends with" log0' || verdict 2 "the job did not end"
grep -q "ends with 4" log0 && verdict 0 "OK: the process was replaced"
verdict 1 "BUG: the job went on without a replacement"
