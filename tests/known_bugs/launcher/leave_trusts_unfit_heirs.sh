#!/usr/bin/env bash
# P11: committed state is back "after any number leave in good order". Both hosts call leave() just after
# two have joined. One of those has another collective, as a module that is imported late could give it, and the other could go on.
# The scripts are the same, so both are admitted.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/common.bash"
python=$1
cat >count.py <<'END'
import os, time, numpy as np, relay
checkpoints = relay.Checkpoints()
def attempt(job):
    if int(os.environ["RELAY_RANK"]) < 2 and job.generation > 0:
        return job.leave()
    relay.Collectives(job).all_reduce(np.zeros(1, os.environ["DTYPE"]))
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    for phase in relay.State(checkpoints, updates).phases(3):
        if job.generation == 0 and phase == 1:
            open("running", "w").close()
            while not os.path.exists("go"):
                time.sleep(0.05)
        counts.add([1])
    print("finished")
relay.Job.join().run_with_recovery(attempt)
END
host() {
  DTYPE=$2 RELAY_LOG=info timeout --foreground 60 relay run -n 1 --no-pin --nodes 2 --node-rank "$1" "${@:3}" \
    "$python" count.py >"out$1" 2>&1 &
  launchers+=($!)
}
port=$((${rendezvous#*:} + 1))
host 0 uint64 --rendezvous "$rendezvous" --join-port "$port"
host 1 uint64 --rendezvous "$rendezvous"
within 30 '[ -e running ]' || verdict 2 "the job did not start"
host 2 "${OTHER_DTYPE:-float64}" --join "127.0.0.1:$port"
host 3 uint64 --join "127.0.0.1:$port"
within 30 '[ "$(cat out2 out3 | grep -c "waits for a regroup")" = 2 ]' || verdict 2 "nobody applied"
sleep 1
touch go
wait
grep -q finished out3 && verdict 0 "OK: the heir that fits went on"
grep -qi misuse out3 || verdict 2 "the job went wrong in another way"
verdict 1 "BUG: the old hosts left, and the job ended although an heir fitted"
