#!/usr/bin/env bash
# No newcomers can end a healthy job. This one has no Checkpoints, and waits for two of its three
# hosts to be replaced. Both replacements die as soon as they are in.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/common.bash"
build member
host() {
  RELAY_REPLACEMENT_WAIT_S=8 relay run -n 1 --nodes 3 --node-rank "$@" --rendezvous "$rendezvous" \
    ./member >"log$1" 2>&1 &
  launchers[$1]=$!
  disown
}
for node in 0 1 2; do host $node; done
within 15 '[[ -s pid.0 && -s pid.1 && -s pid.2 ]]' || verdict 2 "the job did not start"
kill -KILL "$(<pid.1)" "$(<pid.2)"
within 5 '! kill -0 ${launchers[1]} && ! kill -0 ${launchers[2]}' || verdict 2 "they made no way"
for node in 1 2; do KILLS_ITS_LAUNCHER=1 host $node --rejoin; done
within 40 'grep -q "generation [1-9]\|gave up" log0' || verdict 2 "the job neither went on nor ended"
grep -q 'gave up' log0 || verdict 0 "OK: the old host went on"
grep -q 'only 1 of 3' log0 || verdict 2 "the job went wrong in another way"
verdict 1 "BUG: two newcomers died, and the old host was refused its regroup"
