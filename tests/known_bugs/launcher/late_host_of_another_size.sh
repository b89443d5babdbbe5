#!/usr/bin/env bash
# A host that a job started without should get in with --rejoin. But the job kept as many ranks for it
# as node rank 0 has, and refuses it if it has more or fewer.
# `within` expands its own condition, and the file below sets the rendezvous.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
build member
start() {
  relay run --nodes 3 --min-nodes 2 --rendezvous "$rendezvous" --startup-timeout 20 \
    --node-rank "$@" ./member >"log$1" 2>&1 &
  launchers+=($!)
}
for node in 0 1; do start $node -n 1; done
within 40 '[[ -s pid.0 && -s pid.1 ]]' || verdict 2 "the job did not start"
start 2 -n 2 --rejoin
# A launcher starts its processes only once it has a place.
within 30 'grep -q "with -n 1" log2 || pgrep -P ${launchers[2]} -x member >/dev/null' ||
  verdict 2 "the late host got no answer"
grep -q "with -n 1" log2 || verdict 0 "OK: the late host has a place"
verdict 1 "BUG: $(<log2)"
