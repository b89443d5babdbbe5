#!/usr/bin/env bash
# Promise (docs/observing.md): the outcome is "done" unless the job failed. Rank 1 ends with exit(0) after
# the last epoch, and rank 0, which writes the statistics, leaves a little later.
source "$(dirname "$0")/common.bash"
build ending
timeout 60 relay run -n 2 --stats stats.json \
  sh -c '[ $RELAY_RANK = 1 ] && exec ./ending exit; exec ./ending linger' || verdict 2 "the job failed"
grep -q '"failed"' stats.json || verdict 0 "OK: the statistics agree with the exit code"
verdict 1 "BUG: relay run exited with 0, and the statistics say that the job failed"
