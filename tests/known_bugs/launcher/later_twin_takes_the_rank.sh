#!/usr/bin/env bash
# Runs stay apart. Two living processes have one name, command and rank, and rank 0 comes late.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"
python=$1
cat >sample.py <<'END'
import os, relay
print(relay.Collectives(relay.Job.join()).all_gather(int(os.environ["SAMPLE"])))
END
rank() { OMPI_COMM_WORLD_RANK=$1 SAMPLE=$2 timeout 30 "$python" sample.py >"out$1" 2>&1 & }
unset RELAY_JOB_NAME
export RELAY_LISTEN_ADDRESS=127.0.0.1 OMPI_COMM_WORLD_SIZE=2 RELAY_STARTUP_TIMEOUT_S=8
for try in {1..8}; do
  export PMIX_NAMESPACE=$PWD-$try
  rank 1 1
  sleep 1.5
  rank 1 2
  sleep 0.7
  rank 0 1
  wait
  grep -qF '[1, 2]' out0 && verdict 1 "BUG: samples 1 and 2 became one job"
  grep -qE '^\[1, 1]|did not start' out0 || verdict 2 "the job went wrong in another way"
done
verdict 0 "OK: the samples stayed apart"
