#!/usr/bin/env bash
# Promise (docs/security.md): "Runs stay apart". Two ranks loop over samples inside one mpirun. One's program
# for A forks a worker, which is killed before it joins, and exits. The variables are those that Open MPI sets.
source "$(dirname "$0")/common.bash"
build ending
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=$folder RELAY_STARTUP_TIMEOUT_S=10
OMPI_COMM_WORLD_RANK=1 timeout 40 bash -c 'WORKER_DIES=1 ./ending A; ./ending B && touch B.done' &
OMPI_COMM_WORLD_RANK=0 timeout 40 ./ending A
wait
[[ -e B.done ]] && verdict 1 "BUG: samples A and B became one job"
verdict 0 "OK: the jobs stayed apart"
