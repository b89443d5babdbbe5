#!/bin/bash
# G21: "Relay then names as few nodes as it can find", "a dead link costs one of its ends". The link between hosts 1 and 2 dies,
# and host 1's process crashes. Naming that process explains all, so host 2 must stay. With CONTROL=1 host 2's crashes instead.
source "$(dirname "$0")/common.bash"

start 3 --timeout 4
rule ip saddr 10.77.0.11 ip daddr 10.77.0.12 drop; rule ip saddr 10.77.0.12 ip daddr 10.77.0.11 drop
begun=$(date +%s.%N); sleep 1
victim=${launcher[${CONTROL:+1} + 1]}
kill -KILL $(cat /proc/$victim/task/$victim/children)
[ "$(told 0 30)" ] || { echo "BUG: host 0 was never told"; exit 1; }
grep -q '^failed .* lost 1 named' out0 && { echo "ok: only the crashed process was named"; exit 0; }
echo "BUG: a healthy host was named as well: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
