#!/bin/bash
# G14: a dead link is told "within the timeout plus 2 s". With a timeout of 4 s, all four launchers are paused, and host 2
# goes deaf to hosts 1 and 3. They wake 4.5 s later, and then have 3.5 s. With CONTROL=1 nothing is paused.
source "$(dirname "$0")/common.bash"
export REGROUPS=1

start 4 --timeout 4
[ "$CONTROL" ] || kill -STOP ${launcher[@]}
sleep 4.8
rule ip saddr '{ 10.61.0.11, 10.61.0.13 }' ip daddr 10.61.0.12 drop
sleep 4.5; begun=$(date +%s.%N); kill -CONT ${launcher[@]}
took=$(told 1 20)
[ "$took" ] && awk "BEGIN { exit !($took < 3.5) }" && { echo "ok: told $took s after the waking"; exit 0; }
echo "BUG: told ${took:-over 20} s after the waking"; exit 1
