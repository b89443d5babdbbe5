#!/usr/bin/env bash
# Promise (docs/observing.md): the outcome is "done" unless the job failed. Rank 1 crashes after the last
# epoch, and rank 0, which writes the statistics, leaves a little later.
source "$(dirname "$0")/common.bash"
build ending
timeout 60 relay run -n 2 --stats stats.json \
  sh -c '[ $RELAY_RANK = 1 ] && exec ./ending crash; exec ./ending linger'
(($? == 137)) && [ -s stats.json ] || verdict 2 "the job did not end as planned"
grep -q '"failed"' stats.json && verdict 0 "OK: the statistics agree with the exit code"
verdict 1 "BUG: relay run failed, and the statistics say that the job is done"
