#!/usr/bin/env bash
# Promise (docs/guarantees.md): a loss changes no result. The program regroups by itself or in
# inner calls, and a process is killed and replaced in its second sample.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import os, sys, numpy as np, relay
def count(job, sample):
    if sample == 100 and job.generation == 0 and job.rank == 1:
        os.kill(os.getpid(), 9)
    updates = relay.Updates(job)
    counts = relay.HashMap(updates)
    counts.add(np.full(len(range(job.rank, 1200, job.size)), 7), sample)
    updates.finish()
    for total in counts.local_entries()[1]:
        print(sample, total, flush=True)
job = relay.Job.join()
def count_in_inner_calls(job):
    for sample in (1, 100):
        job.run_with_recovery(lambda job: count(job, sample))
if sys.argv[1] == "inner":
    job.run_with_recovery(count_in_inner_calls)
for sample in (1, 100) if sys.argv[1] == "loop" else ():
    while True:
        try:
            count(job, sample)
            break
        except relay.JobFailed:
            job = job.regroup()
END
for form in loop inner; do
  launch 60 -n 4 --emulate-nodes 4 --restart "$1" case.py $form >out
  awk '$2 != 1200 * $1' out | grep . && verdict 1 "BUG: a phase was done with a wrong total: $form"
  grep -qx '100 120000' out || verdict 2 "the job gave no result"
done
verdict 0 "OK: the totals are right"
