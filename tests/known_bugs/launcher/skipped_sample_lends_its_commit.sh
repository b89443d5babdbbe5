#!/usr/bin/env bash
# Promise (docs/state.md): a new job goes on from its own commits. Here it skips a sample whose output exists.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >samples.py <<'END'
import os, pathlib, sys, relay
job = relay.Job.join()
for sample in (1, 100):
    output = pathlib.Path(f"total.{sample}")
    if output.exists():
        continue
    updates = relay.Updates(job)
    total = relay.Array(updates, 1)
    for phase in relay.State(relay.Checkpoints(), updates).phases(3):
        if (sample, phase, sys.argv[1]) == (100, 1, "crash"):
            os.kill(os.getpid(), 9)
        total.add([0], [sample])
    output.write_text(str(total.local[0]))
END
run() { timeout 40 relay run -n 1 --no-pin --checkpoint-dir "$1" "$python" samples.py "$2"; }
run control whole
[[ $(<total.100) == 300 ]] || verdict 2 "the control went wrong"
rm total.*
run saved crash
[[ -s total.1 && ! -e total.100 ]] || verdict 2 "the job did not crash in the second sample"
run saved whole || verdict 0 "OK: the job was refused"
[[ $(<total.100) == 300 ]] && verdict 0 "OK: the total is right"
verdict 1 "BUG: the second sample's total is $(<total.100), not 300, and the exit code is 0"
