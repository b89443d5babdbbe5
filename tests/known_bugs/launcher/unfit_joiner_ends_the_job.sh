#!/usr/bin/env bash
# No newcomer can end a healthy job. This one has a container that differs, made after the restore.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
python=$1
cat >count.py <<'END'
import os, time, numpy as np, relay
checkpoints = relay.Checkpoints()
def attempt(job):
    updates, scratch = relay.Updates(job), None
    counts = relay.HashMap(updates)
    for _ in relay.State(checkpoints, updates).phases(200):
        if scratch is None:
            scratch = relay.HashMap(updates, np.dtype(os.environ["DTYPE"]), is_scratch=True)
        counts.add([1])
        scratch.add([1])
        open("running", "w").close()
        time.sleep(0.1 if job.generation == 0 else 0)
    return job.generation
print("finished in generation", relay.Job.join().run_with_recovery(attempt))
END
host() {
  DTYPE=$2 timeout 60 relay run -n 1 --no-pin --nodes 2 --node-rank "$1" "${@:3}" \
    "$python" count.py >"out$1" 2>&1 &
}
port=$((${rendezvous#*:} + 1))
host 0 uint64 --rendezvous "$rendezvous" --join-port "$port"
host 1 uint64 --rendezvous "$rendezvous"
within 30 '[ -e running ]' || verdict 2 "the job did not start"
host 2 uint32 --join "127.0.0.1:$port"
wait
grep -q 'finished in generation [1-9]' out0 && verdict 0 "OK: the job went on"
grep -qi 'misuse\|containers differ' out0 || verdict 2 "the job went wrong in another way"
verdict 1 "BUG: a host joined, and the job ended"
