#!/usr/bin/env bash
# Promise (docs/observing.md): the statistics have the processes that left in good order. Rank 1
# hands its account to rank 0, and their host is lost. Rank 2, on another host, then fails and writes.
source "$(dirname "$0")/common.bash"
build ending
for node in 0 1; do
  RELAY_JOB_NAME=ending relay run -n $((2 - node)) --nodes 2 --node-rank $node \
    --rendezvous "$rendezvous" --stats stats.json \
    sh -c 'case $RELAY_RANK in 0) exec ./ending linger-for-ever;; 2) exec ./ending go-on-later;; esac
           ./ending && touch left' &
  launchers+=($!)
done
within 60 '[ -e left ]' || verdict 2 "rank 1 did not leave"
kill -KILL ${launchers[0]}
# That is rank 2's cue.
touch stats.json
within 60 'grep -q \"failed\" stats.json' || verdict 2 "the job did not end as planned"
python3 -c 'import json; exit(not json.load(open("stats.json"))["processes"][1]["reported"])' &&
  verdict 0 "OK: the statistics have rank 1"
verdict 1 "BUG: the statistics lack rank 1, which left in good order"
