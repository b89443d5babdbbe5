#!/bin/bash
# B5: "If a process crashes ... every survivor gets an epoch-failed result naming the lost processes."
# Host 1's launcher is paused, and its process is killed. That process's sockets close, so its neighbours see the crash.
# They are given seven timeouts. With CONTROL=1 nothing is paused.
source "$(dirname "$0")/common.bash"

start 3 --timeout 4
[ "$CONTROL" ] || kill -STOP ${launcher[1]}
sleep 0.5; begun=$(date +%s.%N)
kill -KILL $(cat /proc/${launcher[1]}/task/${launcher[1]}/children)
took=$(told 0 28)
[ "$took" ] && { echo "ok: told after $took s: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 0; }
echo "BUG: 28 s after the crash, with a timeout of 4 s, no survivor has been told"; exit 1
