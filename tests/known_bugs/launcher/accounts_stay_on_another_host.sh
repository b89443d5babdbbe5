#!/usr/bin/env bash
# Promise (docs/observing.md): the statistics have the processes that left in good order. Rank 1
# hands its account to rank 0, which writes the file, and their host ends. Rank 2, on another host,
# then fails and writes anew.
source "$(dirname "$0")/common.bash"
build ending
for node in 0 1; do
  RELAY_JOB_NAME=ending timeout 60 relay run -n $((2 - node)) --nodes 2 --node-rank $node \
    --rendezvous "$rendezvous" --stats stats.json \
    sh -c '[ $RELAY_RANK = 2 ] && exec ./ending go-on-later; exec ./ending' &
  launchers+=($!)
done
wait ${launchers[0]}
wait ${launchers[1]}
(($? == 3)) && grep -q '"failed"' stats.json || verdict 2 "the job did not end as planned"
python3 -c 'import json; exit(not json.load(open("stats.json"))["processes"][1]["reported"])' &&
  verdict 0 "OK: the statistics have rank 1"
verdict 1 "BUG: the statistics lack rank 1, which left in good order"
