#!/usr/bin/env bash
# Promise (docs/security.md): runs stay apart. Two ranks loop over samples inside one mpirun, with one name
# and command, and rank 1's first program dies before it joins. The variables are those that Open MPI sets.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"
build ending
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=$folder RELAY_STARTUP_TIMEOUT_S=10
SAMPLE=B OMPI_COMM_WORLD_RANK=1 timeout 40 ./ending &
SAMPLE=A OMPI_COMM_WORLD_RANK=0 timeout 40 ./ending && wait $! &&
  verdict 1 "BUG: samples A and B became one job"
wait
verdict 0 "OK: the jobs stayed apart"
