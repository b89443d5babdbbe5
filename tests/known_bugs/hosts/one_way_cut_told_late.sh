#!/bin/bash
# B6 and G14: when a host is cut off, each side is told within the timeout plus 2 s. Hosts 3 and 4 of five can send,
# but receive nothing from the others. All settings are at their defaults. With CONTROL=1 the cut goes both ways.
source "$(dirname "$0")/common.bash"

start 5
far='{ 10.77.0.13, 10.77.0.14 }'
rule ip daddr "$far" ip saddr != "$far" drop
[ "$CONTROL" ] && rule ip saddr "$far" ip daddr != "$far" drop
begun=$(date +%s.%N)
took=$(told 0 90)
[ "$took" ] && ((${took%.*} < 33)) && { echo "ok: told after $took s"; exit 0; }
echo "BUG: host 0 was told after ${took:-over 90} s, where 32 are promised"; exit 1
