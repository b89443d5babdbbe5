#!/usr/bin/env bash
# Promise (docs/guarantees.md): a node "that has left in good order no longer counts". Of two launchers, the
# first one's process leaves the job and goes on with work of its own. Then that launcher is killed.
source "$(dirname "$0")/common.bash"
build leaves_early
for node in 0 1; do
  relay run -n 1 --nodes 2 --node-rank $node --rendezvous "$rendezvous" --timeout 4 ./leaves_early >log$node 2>&1 &
  launchers+=($!)
done
within 15 '[[ -e left ]]' || verdict 2 "the job did not start"
sleep 1
{ kill -KILL ${launchers[0]}; sleep 1; touch cue; within 20 'grep -q "regrouped\|gave up" log1'; } 2>/dev/null
cat log1
grep -q regrouped log1 && verdict 0 "OK: the survivor went on"
verdict 1 "BUG: a node whose process had left counted against the survivor"
