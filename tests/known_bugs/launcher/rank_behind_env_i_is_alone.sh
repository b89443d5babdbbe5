#!/usr/bin/env bash
# Promise (docs/launchers.md): the ranks of one mpirun make one job. Here each starts behind env -i.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
command -v mpirun.openmpi >/dev/null || verdict 2 "needs Open MPI"
run() {
  timeout 40 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 \
    env "$@" PYTHONPATH="$PYTHONPATH" LD_LIBRARY_PATH="$LD_LIBRARY_PATH" PATH="$PATH" RELAY_INTERFACE=lo \
    "$python" -B -c 'import relay; print(f"size {relay.Job.join().size}")' >sizes
}
run
grep -q "size 2" sizes || verdict 2 "the plain job did not start"
run -i || verdict 0 "OK: the job was refused"
grep -q "size 1" sizes && verdict 1 "BUG: each rank is a job of one, and the exit code is 0"
verdict 0 "OK: the ranks made one job"
