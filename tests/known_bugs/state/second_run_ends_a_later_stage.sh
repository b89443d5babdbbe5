#!/usr/bin/env bash
# Promise (docs/state.md): a second run that ends without a commit costs the first only a regroup.
# The first has three stages, and is in the second of them.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import os, sys, time, relay
job = relay.Job.join()
stages = [relay.Checkpoints(name=f"stage{number}") for number in range(3)]
def stage(job):
    updates = relay.Updates(job)
    counts = relay.Array(updates, size=4)
    for phase in relay.State(stages[number], updates).phases(3):
        if sys.argv[1] == "second":
            sys.exit(0)
        if (number, phase) == (1, 1):
            open("waiting", "w").close()
            while not os.path.exists("go"):
                time.sleep(0.05)
        counts.add(0, 1)
for number in range(3):
    job.run_with_recovery(stage)
print("all stages done")
END
run_as() { launch 50 -n 2 --emulate-nodes 2 --checkpoint-dir saved --resume=any "$1" case.py "$2"; }
run_as "$1" first >first.log 2>&1 &
first=$!
until [[ -e waiting ]] || ! kill -0 "$first"; do sleep 0.05; done
run_as "$1" second >second.log 2>&1
touch go
wait "$first"
grep -q 'all stages done' first.log && verdict 0 "OK: the first run has finished"
grep -q 'taken over' first.log || verdict 2 "the first run ended otherwise: $(<first.log)"
verdict 1 "BUG: the second run ended without a commit, and the first was aborted"
