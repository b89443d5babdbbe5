#!/usr/bin/env bash
# Promise (docs/observing.md): the statistics have the processes that left in good order. Rank 2
# hands its account to rank 0, which writes the file and ends. Rank 1 then fails, and writes anew.
source "$(dirname "$0")/common.bash"
build ending
timeout 60 relay run -n 3 --stats stats.json sh -c '
  [ $RELAY_RANK = 1 ] || exec ./ending; exec ./ending go-on-later'
(($? == 3)) && grep -q '"failed"' stats.json || verdict 2 "the job did not end as planned"
python3 -c 'import json; exit(not json.load(open("stats.json"))["processes"][2]["reported"])' &&
  verdict 0 "OK: the statistics have rank 2"
verdict 1 "BUG: the statistics lack rank 2, which left in good order"
