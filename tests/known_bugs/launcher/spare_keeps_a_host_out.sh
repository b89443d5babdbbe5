#!/usr/bin/env bash
# Promise (docs/guarantees.md): a launcher that is started again gets its old ranks. Here a spare has taken its seat.
# shellcheck disable=SC2016,SC1091,SC2154
source "$(dirname "$0")/common.bash"
build committer
start() {
  relay run -n 1 --no-pin --nodes 3 --rendezvous "$rendezvous" --rejoin --node-rank "$@" \
    ./committer 'sleep 0.05' >"log$1" 2>&1 &
  launchers+=($!)
}
RELAY_LOG=info start 0 --spares 1
start 1
start 2
within 40 'grep -q "^size 3" log2 && grep -q "waits for a regroup" log0' || verdict 2 "the job did not start"
kill -TERM "${launchers[2]}"
wait "${launchers[2]}"
within 40 '[[ -s pid.3 ]]' || verdict 2 "the spare was not admitted"
rm pid.2
RELAY_LOG=info start 2
within 40 'grep -q "waits for a regroup" log2' || verdict 2 "the host did not apply"
within 15 '[[ -s pid.2 ]]' && verdict 0 "OK: the host is back"
verdict 1 "BUG: the job commits phase after phase, and does not admit the host"
