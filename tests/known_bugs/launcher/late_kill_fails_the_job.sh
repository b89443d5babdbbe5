#!/usr/bin/env bash
# relay run exits with 0 if the job finished. A rank is killed after its last epoch, once it has written its part.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
cat >parts.py <<'END'
import os, pathlib, relay
job = relay.Job.join()
total = job.run_with_recovery(lambda job: relay.Collectives(job).all_reduce(1, "add"))
pathlib.Path(f"part{job.rank}").write_text(f"{int(total)}")
job.leave()
if job.rank == 1:
    os.kill(os.getpid(), 9)
END
timeout 60 relay run -n 2 --no-pin "$1" parts.py
code=$?
[[ $(cat part0 part1) == 22 ]] || verdict 2 "the job did not finish"
((code == 0)) && verdict 0 "OK: the job ended with 0"
verdict 1 "BUG: a finished job whose output is whole exited with $code"
