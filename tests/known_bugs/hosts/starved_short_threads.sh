#!/bin/bash
# L14: a host that sets the job's pace is named in the log. Host 1's process gets a tenth of a core, and does each epoch's work
# in a new thread. With CONTROL=1 it does that in its first.
source "$(dirname "$0")/common.bash"
export WORKERS=1

start 3
core=$(python3 -c 'import os; print(max(os.sched_getaffinity(0)))')
starved=$(pgrep -P "${launcher[1]}")
taskset -pc "$core" "$starved" >/dev/null; renice 10 "$starved" >/dev/null
taskset -c "$core" timeout 30 sh -c 'while :; do :; done'
grep -q "sets the job's pace" out* && { echo "ok: the host is named"; exit 0; }
echo "BUG: a host that was starved for 30 s is not named"; exit 1
