#!/bin/bash
# A dead path costs one end. Here the path between hosts 1 and 2 dies, and host 1 is drained while the job waits.
# With CONTROL=1 nobody is drained.
source "$(dirname "$0")/common.bash"
export RECOVERS=1

start 4 --timeout 6
rule ip saddr 10.77.0.11 ip daddr 10.77.0.12 drop
rule ip saddr 10.77.0.12 ip daddr 10.77.0.11 drop
sleep 1
[ "$CONTROL" ] || ip netns exec h0 relay drain --pid "${launcher[0]}" --rank=1 --wait 20
sleep 12
size=$(awk '/^done/ { size = $4 } END { print size }' out0)
((size == 3)) && { echo "ok: three hosts go on"; exit 0; }
((size == 2)) || { cat out*; echo "could not run: the job did not go on"; exit 2; }
echo "BUG: the other end of the path is gone too"; exit 1
