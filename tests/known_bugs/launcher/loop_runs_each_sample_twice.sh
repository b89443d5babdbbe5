#!/usr/bin/env bash
# Promise (docs/security.md): "Runs stay apart". Two ranks run samples A, A and B inside one mpirun, and
# one's first A is killed before it has joined. The variables are those that Open MPI sets.
source "$(dirname "$0")/common.bash"
build ending
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=$folder RELAY_STARTUP_TIMEOUT_S=10
killed='STUCK=1 ./ending A & until [[ -e stuck ]]; do sleep 0.01; done; kill -KILL $!; wait'
OMPI_COMM_WORLD_RANK=1 timeout 40 bash -c "$killed; ./ending A; ./ending B && touch B.done" &
# Rank 0 stops short of its B.
OMPI_COMM_WORLD_RANK=0 timeout 40 bash -c './ending A; ./ending A'
wait
[[ -e stuck ]] || verdict 2 "rank 1 did not start"
[[ -e B.done ]] && verdict 1 "BUG: samples A and B became one job"
verdict 0 "OK: the jobs stayed apart"
