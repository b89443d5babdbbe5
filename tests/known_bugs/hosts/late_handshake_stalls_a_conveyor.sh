#!/bin/bash
# G16, G18: once the network is sound, a job goes on or is told within twice the timeout plus 2 s. The last packet of each new
# connection's handshake is lost until 7 s have passed, which TCP takes for the round trip. Then the first items are lost, and their probe.
source "$(dirname "$0")/common.bash"

export AWAITS=$work/go
start 2 --timeout 7
agents=$(ip netns exec h0 ss -Htn state established | awk '{ sub(/.*:/, "", $3); sub(/.*:/, "", $4); print $3; print $4 }' | sort -u | paste -sd,)
links="tcp sport != { $agents } tcp dport != { $agents }"
rule "$links" 'tcp flags == ack' drop
touch go; sleep 0.5
# A fresh call would have a true estimate.
rule "$links" 'tcp flags == syn' drop
sleep 5; heal
rule "$links" 'tcp flags == syn' drop
rule "$links" 'ip length > 600' drop
sleep 12.5; heal; healed=$SECONDS
until grep -qE '^(done [0-9]|failed)' out0 || ((SECONDS > healed + 40)); do sleep 0.2; done
stall=$((SECONDS - healed))
((stall <= 16)) && { echo "ok: it went on, or was told, after $stall s"; exit 0; }
echo "BUG: the job stood still for $stall s on a sound network, at a timeout of 7 s"; exit 1
