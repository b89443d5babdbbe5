#!/usr/bin/env bash
# Promise (docs/launchers.md): the ranks of one mpirun make one job. Here each starts in a container that shows it
# neither the launcher's variables nor its processes. It needs root, or user namespaces.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
command -v mpirun.openmpi >/dev/null || verdict 2 "needs Open MPI"
container=(unshare --pid --fork --kill-child --mount-proc)
((EUID == 0)) || container+=(--map-current-user)
"${container[@]}" true || verdict 2 "could not make a namespace"
run() {
  timeout 60 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 \
    "$@" PYTHONPATH="$PYTHONPATH" LD_LIBRARY_PATH="$LD_LIBRARY_PATH" PATH="$PATH" RELAY_INTERFACE=lo \
    "$python" -B -c 'import relay; print(f"size {relay.Job.join().size}")' >sizes
}
run env
grep -q "size 2" sizes || verdict 2 "the plain job did not start"
run "${container[@]}" env -i || verdict 0 "OK: the job was refused"
grep -q "size 1" sizes && verdict 1 "BUG: each rank is a job of one, and the exit code is 0"
verdict 0 "OK: the ranks made one job"
