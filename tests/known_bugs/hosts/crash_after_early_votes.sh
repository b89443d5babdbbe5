#!/bin/bash
# "A paused agent delays the news of exits on its node: for other nodes by the timeout plus about 2 s, if the job can spare it."
# The third launcher is paused. One of its processes is late for an empty epoch, and is then killed.
# The others are given four timeouts. With CONTROL=1 no launcher is paused.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/common.bash"
export ITEMS=0 RELAY_HOPS=2
PER_HOST=8

start 4 --timeout 4
[ "$CONTROL" ] || kill -STOP "${launcher[2]}"
victim=$(awk '{ print $NF }' "/proc/${launcher[2]}/task/${launcher[2]}/children")
kill -STOP "$victim" || { echo "could not run: no process to kill"; exit 2; }
sleep 0.5; begun=$(date +%s.%N)
kill -KILL "$victim"
took=$(told 1 16)
[ "$took" ] && { echo "ok: told after $took s"; exit 0; }
echo "BUG: 16 s after the crash, with a timeout of 4 s, no other host has been told"; exit 1
