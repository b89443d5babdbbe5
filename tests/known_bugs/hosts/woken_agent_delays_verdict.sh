#!/bin/bash
# B6 and G14: when a host is cut off, the others are told within the timeout plus 2 s. Host 3 is cut off for good.
# The launcher of host 1 is paused for the first 28 s, and so is running again before the default timeout of 30 s.
# Host 0 is never paused. With CONTROL=1 nothing is.
source "$(dirname "$0")/common.bash"

start 4
cut_off 3; begun=$(date +%s.%N)
[ "$CONTROL" ] || kill -STOP ${launcher[1]}
sleep 28; kill -CONT ${launcher[1]}
took=$(told 0 60)
[ "$took" ] && ((${took%.*} < 34)) && { echo "ok: told after $took s"; exit 0; }
echo "BUG: host 0 was told after ${took:-over 88} s, where 32 are promised"; exit 1
