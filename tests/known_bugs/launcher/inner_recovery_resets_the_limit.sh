#!/usr/bin/env bash
# Promise (docs/reference.md): run_with_recovery gives up after max_regroups regroups without progress. Here each
# attempt repeats an inner one that succeeds, and then an input crashes its reader. The program stops in generation 4.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >nested.py <<'END'
import os, sys, relay
def attempt(job):
    def small_step(job):
        relay.Collectives(job).barrier()
    job.run_with_recovery(small_step, max_regroups=2) if sys.argv[1] == "nested" else small_step(job)
    if job.generation == 4:
        return print("still going")
    small_step(job)
    if job.rank == 1:
        os.kill(os.getpid(), 9)
    small_step(job)
relay.Job.join().run_with_recovery(attempt, max_regroups=2)
END
run() { timeout 60 relay run -n 6 --no-pin "$python" nested.py "$1" >log 2>&1; }
run plain
grep -q "max_regroups is 2" log || verdict 2 "the plain job did not give up"
run nested
grep -q "still going" log && verdict 1 "BUG: the job regrouped four times for one cause, at a limit of two"
verdict 0 "OK: the job gave up"
