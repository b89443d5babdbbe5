#!/usr/bin/env bash
# Promise (docs/launchers.md): a drain stops a resumable phase, which commits its finished slices.
# Each slice takes 2 s, and a host gets a notice of 1 s as its fourth begins. With CONTROL=1 the
# notice is long enough.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import itertools, os, signal, time, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
begun = itertools.count(1)
def attempt(job):
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    def make(slice, add):
        print(f"slice {slice} {job.generation}\n", end="", flush=True)
        if job.generation == 0:
            if next(begun) == 4 and job.rank == 2:
                os.kill(os.getppid(), signal.SIGTERM)
            time.sleep(2)
        add([slice])
    relay.State(checkpoints, updates).run_resumable(counts, 48, make, phase=0)
    print(f"regroups {job.generation}\n", end="", flush=True)
job.run_with_recovery(attempt)
END
export RELAY_NOTICE_WAIT_S=$((CONTROL ? 8 : 1)) RELAY_COMMIT_INTERVAL_S=3600
for node in 0 1 2; do
  relay run --no-pin -n 1 --nodes 3 --node-rank $node --rendezvous "$rendezvous" \
    "$1" case.py >log$node 2>&1 &
  launchers[node]=$!
  disown
done
within 50 'grep -q ^regroups log0' || verdict 2 "the job gave no result: $(cat log?)"
regroups=$(sed -n 's/^regroups //p' log0)
again=$(($(cat log? | grep -c ^slice) - 48))
# The witness is always made again.
((again > 1)) || verdict 0 "OK: the slices were kept, and regroups were $regroups"
verdict 1 "BUG: the drain took $regroups regroups, and $again slices were made again"
