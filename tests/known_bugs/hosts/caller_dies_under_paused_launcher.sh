#!/bin/bash
# "If a process crashes ... every survivor gets an epoch-failed result naming the lost processes."
# The first launcher is paused, and its process is killed. The others then make a conveyor, and wait for its calls.
# They are given four timeouts. With CONTROL=1 nothing is paused.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go

start 3 --timeout 4
[ "$CONTROL" ] || kill -STOP "${launcher[0]}"
sleep 0.5; begun=$(date +%s.%N)
read -r victim _ <"/proc/${launcher[0]}/task/${launcher[0]}/children"
kill -KILL "$victim" || { echo "could not run: no process to kill"; exit 2; }
touch go
took=$(told 1 16)
[ "$took" ] && { echo "ok: told after $took s"; exit 0; }
echo "BUG: 16 s after the crash, with a timeout of 4 s, no survivor has been told"; exit 1
