#!/bin/bash
# B5: "If a process crashes ... every survivor gets an epoch-failed result naming the lost processes."
# The first of three launchers is paused, and the third is killed with its process.
# The second is given three timeouts. With CONTROL=1 nothing is paused.
source "$(dirname "$0")/common.bash"

start 3 --timeout 4
[ "$CONTROL" ] || kill -STOP ${launcher[0]}
sleep 0.5; begun=$(date +%s.%N)
kill -KILL ${launcher[2]}
took=$(told 1 12)
[ "$took" ] && { echo "ok: told after $took s: $(grep -h ^failed out1 | cut -d' ' -f3-)"; exit 0; }
echo "BUG: 12 s after the crash, with a timeout of 4 s, the running host has not been told"; exit 1
