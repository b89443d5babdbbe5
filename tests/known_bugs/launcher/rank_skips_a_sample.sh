#!/usr/bin/env bash
# Promise (docs/security.md): "Runs stay apart". Two ranks loop over samples inside one mpirun, and one
# skips a sample without starting the program. The variables are those that Open MPI sets.
source "$(dirname "$0")/common.bash"
build ending
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=$folder RELAY_STARTUP_TIMEOUT_S=10
run() { OMPI_COMM_WORLD_RANK=$1 SAMPLE=$2 timeout 40 ./ending; }
run 0 1 & run 1 1 && wait $! || verdict 2 "the first job did not finish"
run 0 2 & run 1 3 && wait $! && verdict 1 "BUG: samples 2 and 3 became one job"
wait
verdict 0 "OK: the jobs stayed apart"
