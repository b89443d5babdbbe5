#!/usr/bin/env bash
# Promise (docs/python.md): --restart replaces a script that ends for a shortage. In the second
# phase, rank 2 starts threads until the system refuses one.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
cat >case.py <<'END'
import contextlib, resource, threading, time, relay
job = relay.Job.join()
checkpoints = relay.Checkpoints()
def use_up_threads():
    time.sleep(0.2)
    limit = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() + 2**21
    resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
    with contextlib.suppress(RuntimeError):
        for _ in range(50):
            threading.Thread(target=time.sleep, args=(30,), daemon=True).start()
def attempt(job):
    updates = relay.Updates(job)
    counts = relay.Array(updates, 1000)
    for phase in relay.State(checkpoints, updates).phases(3):
        counts.add([phase])
        if (job.generation, job.rank, phase) == (0, 2, 1):
            use_up_threads()
    relay.Collectives(job).barrier()
    print("finished by", job.size)
job.run_with_recovery(attempt)
END
launch 90 --restart -n 4 --emulate-nodes 2 "$1" case.py >log 2>&1
grep -q 'finished by 4' log && verdict 0 "OK: the script was replaced"
grep -q 'finished by 3' log || verdict 2 "the job did not end"
verdict 1 "BUG: a script that was refused a thread was not replaced"
