#!/usr/bin/env bash
# Promise (docs/security.md): "Runs stay apart". Two ranks loop over samples inside one mpirun, and one
# goes on while its program for A is stuck in the background. The variables are those that Open MPI sets.
source "$(dirname "$0")/common.bash"
build ending
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=$folder RELAY_STARTUP_TIMEOUT_S=10
OMPI_COMM_WORLD_RANK=1 timeout 40 bash -c \
  'STUCK=1 ./ending A & until [[ -e stuck ]]; do sleep 0.01; done; ./ending B && touch B.done; kill $!' &
OMPI_COMM_WORLD_RANK=0 timeout 40 ./ending A
wait
[[ -e stuck ]] || verdict 2 "rank 1 did not start"
[[ -e B.done ]] && verdict 1 "BUG: samples A and B became one job"
verdict 0 "OK: the jobs stayed apart"
