#!/bin/bash
# P4: a lost host is told within the timeout plus 2 s. The timeout is 20 s, and only the packets of host 2 that carry nothing get through.
# With CONTROL=1 none do.
source "$(dirname "$0")/common.bash"

start 3 --timeout 20
for side in saddr daddr; do rule ip $side 10.61.0.12 $([ "$CONTROL" ] || echo "ip length > 80") drop; done
begun=$(date +%s.%N)
took=$(told 0 45)
[ "$took" ] && ((${took%.*} < 22)) && { echo "ok: told after $took s"; exit 0; }
echo "BUG: told after ${took:-over 45} s, where 22 are promised"; exit 1
