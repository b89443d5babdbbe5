#!/usr/bin/env bash
# P11: committed state is back "after any number leave in good order". Both hosts call leave() just after
# two have joined. One of those has another build, and the other could go on.
# With a second argument they get SIGTERM instead, and the newcomers take 15 s to come to their restore.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/common.bash"
python=$1
export BY_SIGNAL=$2
cat >count.py <<'END'
import os, time, numpy as np, relay
checkpoints = relay.Checkpoints()
def attempt(job):
    if int(os.environ["RELAY_RANK"]) >= 2:
        time.sleep(15 if os.environ.pop("BY_SIGNAL", "") else 0)
    elif job.generation > 0 and not os.environ["BY_SIGNAL"]:
        return job.leave()
    updates = relay.Updates(job)
    counts = relay.HashMap(updates, np.dtype(os.environ["DTYPE"]))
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
host 2 "${OTHER_DTYPE:-uint32}" --join "127.0.0.1:$port"
host 3 uint64 --join "127.0.0.1:$port"
within 30 '[ "$(cat out2 out3 | grep -c "waits for a regroup")" = 2 ]' || verdict 2 "nobody applied"
sleep 1
[ -z "$BY_SIGNAL" ] || { kill -TERM "${launchers[@]:0:2}"; sleep 2; }
touch go
wait
grep -q finished out3 && verdict 0 "OK: the heir that fits went on"
grep -qi misuse out3 || verdict 2 "the job went wrong in another way"
verdict 1 "BUG: the old hosts left, and the job ended although an heir fitted"
