#!/bin/bash
# B8: "A paused process only delays the epoch." While host 1 is paused, a firewall there resets its launcher's
# connections for 1.5 s, and is then gone. Its kernel answers again at once, so it must not be named.
# The range has no port to spare for signed connections.
# With CONTROL=1 nothing is paused, and the same resets cost nothing.
source "$(dirname "$0")/common.bash"

start 3 --timeout 4 --port-range 7100-7101
ports=$(ip netns exec h1 ss -Htnp state established | awk -v p="pid=${launcher[1]}," '$0 ~ p { sub(/.*:/, "", $3); print $3 }' | sort -u | paste -sd,)
host1="${launcher[1]} $(cat /proc/${launcher[1]}/task/${launcher[1]}/children)"
[ "$CONTROL" ] || kill -STOP $host1
ip netns exec h1 nft "add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp dport { $ports } reject with tcp reset"
sleep 1.5; ip netns exec h1 nft flush ruleset
sleep 12; kill -CONT $host1
goes_on 15 && { echo "ok: the pause only delayed"; exit 0; }
echo "BUG: a paused host was taken for lost: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
