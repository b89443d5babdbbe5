#!/usr/bin/env bash
# Promise (docs/security.md): "Runs stay apart". Two ranks loop over samples inside one mpirun, and one
# is killed on sample A before it has joined. The variables are those that Open MPI sets.
source "$(dirname "$0")/common.bash"
build ending
export RELAY_JOIN_DIR=$folder OMPI_COMM_WORLD_SIZE=2 RELAY_STARTUP_TIMEOUT_S=10
touch A.0 A.1 B.1

# Each of these passes the sample in another way.
as_a_part_in_an_argument() { $limit ./ending "$1.$OMPI_COMM_WORLD_RANK"; }
as_a_part_on_standard_input() { $limit ./ending <"$1.$OMPI_COMM_WORLD_RANK"; }
in_a_variable_that_only_b_has() { if [[ $1 == A ]]; then $limit ./ending; else SAMPLE=B $limit ./ending; fi; }

mixed=
for way in as_a_part_in_an_argument as_a_part_on_standard_input in_a_variable_that_only_b_has; do
  export PMIX_NAMESPACE=$folder-$way limit="timeout 40"
  export -f $way
  rm -f killed
  OMPI_COMM_WORLD_RANK=1 bash -c "limit='timeout -s KILL 0.3' $way A; touch killed; $way B" &
  within 20 '[[ -e killed ]]' || verdict 2 "rank 1 was not killed"
  OMPI_COMM_WORLD_RANK=0 bash -c "$way A" && wait $! && mixed+=" $way"
  wait
done
[[ $mixed ]] && verdict 1 "BUG: samples A and B became one job, if passed:$mixed"
verdict 0 "OK: the jobs stayed apart"
