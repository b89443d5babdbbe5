#!/usr/bin/env bash
# Promise (docs/launchers.md): --restart replaces a process that dies of a signal. Only the first
# members warm up, so a replacement begins with the call that the others are in.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import os, relay
def work(job):
    if job.generation == 0 and job.rank == 1:
        os.kill(os.getpid(), 9)
    print("finished by", relay.Collectives(job).all_reduce(1))
job = relay.Job.join()
if job.generation == 0:
    job.run_with_recovery(lambda job: relay.Collectives(job).barrier())
job.run_with_recovery(work)
END
launch 60 -n 4 --emulate-nodes 4 --restart "$1" case.py 2>&1 | tee log
grep -q 'finished by 4' log && verdict 0 "OK: the process was replaced"
grep -q 'finished by 3' log || verdict 2 "the job failed for another reason"
verdict 1 "BUG: a replacement that knew its place was turned away"
