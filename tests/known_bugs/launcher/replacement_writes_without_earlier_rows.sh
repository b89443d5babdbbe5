#!/usr/bin/env bash
# Promise (docs/observing.md): the statistics have a row for each process. Rank 0 is lost with its
# launcher, and a new launcher brings a replacement. All who knew the first rank 0 then crash, and
# the replacement writes the file.
source "$(dirname "$0")/common.bash"
build member
start() {
  RELAY_JOB_NAME=rows relay run -n $2 --nodes 3 --node-rank $1 --rendezvous "$rendezvous" \
    --stats stats.json ./member >>log 2>&1 &
  launchers+=($!)
}
start 0 1; start 1 1; start 2 2
within 60 '[ -s pid.0 ] && [ -s pid.1 ] && [ -s pid.2 ] && [ -s pid.3 ]' ||
  verdict 2 "the job did not start"
kill -KILL ${launchers[0]}
within 60 'grep -q "running in generation 1" log' || verdict 2 "the job did not regroup"
rm pid.0
RELAY_LOG=info RELAY_REJOIN=1 start 0 1
within 60 'grep -q "waits for a regroup" log' || verdict 2 "no replacement applied"
sleep 1
kill -USR1 "$(<pid.3)"
within 60 '[ -s pid.0 ]' || verdict 2 "rank 0 was not replaced"
kill -USR1 "$(<pid.1)" "$(<pid.2)"
touch stop
within 60 '[ -s stats.json ]' || verdict 2 "the job did not end as planned"
(($(grep -c '{"rank": 0, "node"' stats.json) == 2)) && verdict 0 "OK: the statistics have both"
verdict 1 "BUG: the statistics have no row for the first rank 0"
