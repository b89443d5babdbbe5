#!/usr/bin/env bash
# A launcher should end with its job. One that has come back still calls the port of the one that
# was killed, and waits until that has been silent for the timeout.
# `within` expands its own condition, and the file below sets the rendezvous.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
build member
start() {
  relay run -n 1 --nodes 3 --rendezvous "$rendezvous" --timeout 90 --replacement-wait 20 \
    --node-rank "$@" ./member >"log$1" 2>&1 &
  launchers+=($!)
}
for node in 0 1 2; do start $node; done
within 15 '[[ -s pid.0 && -s pid.1 && -s pid.2 ]]' || verdict 2 "the job did not start"
{ kill -KILL "${launchers[2]}"; wait "${launchers[2]}"; } 2>/dev/null
start 2 --rejoin
within 30 'grep -q "generation 1" log2' || verdict 2 "the launcher did not get back in"
touch stop
within 15 'grep -q finished log2' || verdict 2 "the job did not finish"
within 10 '! kill -0 ${launchers[3]}' && verdict 0 "OK: the launcher ended with its job"
verdict 1 "BUG: the launcher that came back is still there 10 s after its job"
