#!/usr/bin/env bash
# Promise (docs/launchers.md): relay run exits with 0 after recovering from a SIGKILL. The killed
# rank has a pool of processes, which it would have shut down.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import concurrent.futures, os, relay
def attempt(job):
    pool.submit(abs, 1).result()
    relay.Collectives(job).barrier()
    if job.generation == 0 and job.rank == 1:
        os.kill(os.getpid(), 9)
    return relay.Collectives(job).all_reduce(1)
with concurrent.futures.ProcessPoolExecutor(1) as pool:
    pool.submit(abs, 1).result()
    print("finished by", relay.Job.join().run_with_recovery(attempt))
END
launch 60 -n 3 --exit-timeout 2 "$1" case.py >log 2>&1 && verdict 0 "OK: it exited with 0"
grep -q 'finished by 2' log || verdict 2 "the job did not recover"
grep 'left running' log || verdict 2 "the job failed for another reason"
verdict 1 "BUG: the job recovered, but a dead rank's worker failed it"
