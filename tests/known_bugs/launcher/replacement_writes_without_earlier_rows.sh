#!/usr/bin/env bash
# Promise (docs/observing.md): the statistics have a row for each process. Ranks 0 and 2 crash, only
# rank 0 by a signal, so only that is replaced. Its replacement writes the file.
source "$(dirname "$0")/common.bash"
build member
timeout 120 relay run -n 3 --restart --stats stats.json ./member >log 2>&1 &
launchers+=($!)
within 60 '[ -s pid.0 ] && [ -s pid.2 ]' || verdict 2 "the job did not start"
kill -USR1 "$(<pid.2)"
within 60 'grep -q "generation 1" log' || verdict 2 "the job did not regroup"
first=$(<pid.0)
kill -KILL "$first"
within 60 '[ -s pid.0 ] && [ "$(<pid.0)" != $first ]' || verdict 2 "rank 0 was not replaced"
touch stop
wait ${launchers[0]} && [ -s stats.json ] || verdict 2 "the job did not end as planned"
grep -q '{"rank": 2, "node"' stats.json && verdict 0 "OK: the statistics have rank 2"
verdict 1 "BUG: the statistics have no row for rank 2"
