#!/usr/bin/env bash
# Promise (docs/observing.md): after the last epoch, a crash is a failure. Rank 1 leaves, and crashes
# in a slow exit handler. By then the launcher that can reach rank 0's file has ended.
source "$(dirname "$0")/common.bash"
build ending
for node in 0 1; do
  mkdir host$node
  RELAY_JOB_NAME=ending timeout 60 env --chdir host$node relay run -n 1 --nodes 2 --node-rank $node \
    --rendezvous "$rendezvous" --stats stats.json \
    sh -c '[ $RELAY_RANK = 1 ] && exec ../ending crash-at-exit; exec ../ending' &
  launchers+=($!)
done
wait ${launchers[0]}
wait ${launchers[1]}
(($? == 137)) && [ -s host0/stats.json ] || verdict 2 "the job did not end as planned"
grep -q '"failed"' host0/stats.json && verdict 0 "OK: the statistics agree with the exit code"
verdict 1 "BUG: relay run failed, and the statistics say that the job is done"
