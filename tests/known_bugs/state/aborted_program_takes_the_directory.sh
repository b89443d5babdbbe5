#!/usr/bin/env bash
# Promise (docs/guarantees.md): a job goes on after the loss of a process. Meanwhile a second run
# has restored from its directory, found that the commit is not its own, and ended without
# committing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../launcher/common.bash"
cat >case.py <<'END'
import os, sys, time, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
def attempt(job):
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    state = relay.State(checkpoints, updates)
    state.restore()
    if sys.argv[1] == "stray":
        return
    for phase in state.phases(3):
        counts.add([phase])
        if phase == 1 and job.generation == 0 and job.rank == 1:
            open("waiting", "w").close()
            while not os.path.exists("go"):
                time.sleep(0.05)
            os.kill(os.getpid(), 9)
job.run_with_recovery(attempt)
END
launch 90 -n 3 --checkpoint-dir saved "$1" case.py first 2>log &
launchers+=($!)
within 40 '[[ -e waiting ]]' || verdict 2 "the job did not start"
launch 40 -n 1 --checkpoint-dir saved --resume "$1" case.py stray
touch go
wait "${launchers[0]}" && verdict 0 "OK: the first job finished"
grep -m 1 'taken over' log || verdict 2 "the job failed for another reason"
verdict 1 "BUG: a run that committed nothing ended the job that had the directory"
