#!/usr/bin/env bash
# Promise (docs/observing.md): the statistics have the processes that left in good order. Rank 0
# leaves and writes the file. Rank 1 then fails for want of it, and writes the file anew.
source "$(dirname "$0")/common.bash"
build ending
timeout 60 relay run -n 2 --stats stats.json sh -c '
  [ $RELAY_RANK = 0 ] && exec ./ending; exec ./ending go-on-later'
(($? == 3)) && grep -q '"failed"' stats.json || verdict 2 "the job did not end as planned"
python3 -c 'import json; exit(not json.load(open("stats.json"))["processes"][0]["reported"])' &&
  verdict 0 "OK: the statistics have rank 0"
verdict 1 "BUG: the statistics lack rank 0, which left in good order"
