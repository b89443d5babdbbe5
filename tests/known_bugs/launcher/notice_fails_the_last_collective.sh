#!/usr/bin/env bash
# Promise (docs/launchers.md): a host whose program ends before a hand-over does its whole part. It
# gets SIGTERM after run_with_recovery has returned, and one collective follows.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import os, time, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
def attempt(job):
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    for phase in relay.State(checkpoints, updates).phases(2):
        counts.add([phase])
job.run_with_recovery(attempt)
open(f"writing{job.rank}", "w").close()
while not os.path.exists("written"):
    time.sleep(0.05)
print("total", relay.Collectives(job).all_reduce(1))
END
for node in 0 1 2; do
  relay run -n 1 --nodes 3 --node-rank $node --rendezvous "$rendezvous" --no-pin "$1" case.py \
    >log$node 2>&1 &
  launchers+=($!)
done
within 60 '[[ -e writing0 && -e writing1 && -e writing2 ]]' || verdict 2 "the job did not start"
kill -TERM "${launchers[2]}"
sleep 3
touch written
wait
grep -q 'total 3' log0 && verdict 0 "OK: the job finished"
grep 'has notice' log0 || verdict 2 "the job failed for another reason"
verdict 1 "BUG: a notice failed the job's last collective"
