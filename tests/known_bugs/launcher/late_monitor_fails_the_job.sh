#!/usr/bin/env bash
# relay run exits with 0 if the job finished. A rank's script starts a monitor that writes a log,
# and leaves it running. All the output has been written.
source "$(dirname "$0")/common.bash"
build ending
timeout 90 relay run -n 1 --exit-timeout 2 \
  bash -c 'while :; do date; sleep 1; done >monitor.log & ./ending' >out 2>&1
code=$?
((code == 0)) && verdict 0 "OK: the job ended with 0"
grep -q "the job is not complete" out || verdict 2 "the job failed for another reason"
verdict 1 "BUG: a finished job whose output is whole exited with $code"
