#!/usr/bin/env bash
# With a fixed port, the next mpiexec has the name of the last. If that was killed as it gathered,
# its agent still answers a rank that comes before the new rank 0, and tells it of the old failure.
# The ranks' shells expand their own variables, and the file below sets the folder.
# shellcheck disable=SC2016,SC1091
source "$(dirname "$0")/common.bash"
command -v mpiexec.mpich >/dev/null || verdict 2 "MPICH is not installed"
port=$((20000 + RANDOM % 10000))
export MPIEXEC_PORT_RANGE=$port:$port RELAY_STARTUP_TIMEOUT_S=5

mpiexec.mpich -n 2 sh -c '[ $PMI_RANK = 0 ] || exec sleep 60; echo $$ >pid; exec "$@"' - \
  relay-bench --items 1000 >first 2>&1 &
launchers+=($!)
within 20 'compgen -G "invitation-$(printf "?%.0s" {1..32})" >/dev/null' || verdict 2 "no invitation"
kill -KILL "$(cat pid)"
wait
mpiexec.mpich -n 2 sh -c '[ $PMI_RANK != 0 ] || sleep 1; exec "$@"' - \
  relay-bench --items 1000 >second 2>&1 && verdict 0 "the second job ran"
grep -q "ended or left before the job formed" second || verdict 2 "$(cat second)"
verdict 1 "BUG: the second job was told of the first one's failure"
