#!/usr/bin/env bash
# Promise (docs/python.md): a MemoryError within an epoch loses only that process. Here its own loop catches it.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >loop.py <<'END'
import sys, numpy as np, relay
def attempt(job):
    conveyor = relay.Conveyor(job, np.int64)
    conveyor.begin()
    try:
        np.empty(1 << 60 if job.rank == 2 else 1, np.uint8)
        while conveyor.advance(True):
            pass
    except MemoryError:
        if sys.argv[1] == "raise":
            raise
        del conveyor
        sys.exit(f"no memory; the job's failure is {job.failure}")
relay.Job.join().run_with_recovery(attempt)
print("finished")
END
run() { timeout 40 relay run -n 3 --emulate-nodes 3 --no-pin "$python" loop.py "$1" >output 2>log; }
run raise
grep -q finished output || verdict 2 "the control went wrong"
run catch
cat log
grep -q finished output && verdict 0 "OK: the others finished"
grep -q misuse log || verdict 2 "the job failed in another way"
verdict 1 "BUG: one process's MemoryError ended the job as misuse"
