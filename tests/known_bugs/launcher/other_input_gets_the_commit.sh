#!/usr/bin/env bash
# Promise (docs/state.md): a new job goes on from its own commits. Here it has another input, and no name.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >sample.py <<'END'
import pathlib, relay
updates = relay.Updates(relay.Job.join())
total = relay.Array(updates, 1)
for _ in relay.State(relay.Checkpoints(), updates).phases(3):
    total.add([0], [int(pathlib.Path("input").read_text())])
print(total.local[0])
END
count() { echo "$1" >input && timeout 40 relay run -n 1 --no-pin --checkpoint-dir saved "$python" sample.py; }
[[ $(count 1) == 3 ]] || verdict 2 "the first job went wrong"
total=$(count 100) || verdict 0 "OK: the job was refused"
[[ $total == 300 ]] && verdict 0 "OK: the total is right"
verdict 1 "BUG: the second input's total is $total, not 300"
