#!/usr/bin/env bash
# Promise (docs/results.md): a job that resumes may give a container a name. This one was added by
# keep_new_containers().
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import sys, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
updates = relay.Updates(job)
first = relay.HashMap(updates)
state = relay.State(checkpoints, updates)
state.restore()
later = relay.Array(updates, 10, **({"name": "later"} if sys.argv[1:] else {}))
state.keep_new_containers()
later.add([1])
state.commit()
END
launch 60 -n 1 --checkpoint-dir saved "$1" case.py || verdict 2 "the first job failed"
launch 60 -n 1 --checkpoint-dir saved --resume "$1" case.py named 2>log && verdict 0 "OK: it went on"
grep -m 1 'another name or label' log || verdict 2 "the job failed for another reason"
verdict 1 "BUG: the job was refused"
