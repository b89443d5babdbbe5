#!/bin/bash
# B5: "If a process crashes ... every survivor gets an epoch-failed result naming the lost processes."
# The first of two launchers is paused, and its process is killed. That process's sockets close, so its neighbours see the crash.
# They are given seven timeouts. With CONTROL=1 nothing is paused.
source "$(dirname "$0")/common.bash"

start 2 --timeout 4
[ "$CONTROL" ] || kill -STOP ${launcher[0]}
sleep 0.5; begun=$(date +%s.%N)
kill -KILL $(cat /proc/${launcher[0]}/task/${launcher[0]}/children)
took=$(told 1 28)
[ "$took" ] && { echo "ok: told after $took s: $(grep -h ^failed out1 | cut -d' ' -f3-)"; exit 0; }
echo "BUG: 28 s after the crash, with a timeout of 4 s, no survivor has been told"; exit 1
