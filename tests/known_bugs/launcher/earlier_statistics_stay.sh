#!/usr/bin/env bash
# Promise (docs/observing.md): the outcome in the statistics is `failed` for a job that failed. A job
# ends well. The next has the same --stats, and its only process crashes.
source "$(dirname "$0")/common.bash"
build member
touch stop
timeout 120 relay run -n 1 --stats stats.json ./member >log 2>&1 && [ -s stats.json ] ||
  verdict 2 "the first job did not end well"
rm stop pid.0
timeout 120 relay run -n 1 --stats stats.json ./member >log 2>&1 &
launchers+=($!)
within 60 '[ -s pid.0 ]' || verdict 2 "the second job did not start"
kill -KILL "$(<pid.0)"
wait ${launchers[0]} && verdict 2 "the second job did not fail"
grep -qs '"outcome": "done"' stats.json && verdict 1 "BUG: after a job that failed, its file says done"
verdict 0 "OK: no file of that name says done"
