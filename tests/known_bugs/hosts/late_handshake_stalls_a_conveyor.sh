#!/bin/bash
# G16, G18: once the network is sound, a job goes on or is told within twice the timeout plus 2 s. The last packet of each new
# connection's handshake is lost until its third try, at 3 s, which TCP takes for the round trip. Then the first data is lost three times.
source "$(dirname "$0")/common.bash"

export AWAITS=$work/go
start 2 --timeout 4
agents=$(ip netns exec h0 ss -Htn state established | awk '{ sub(/.*:/, "", $3); sub(/.*:/, "", $4); print $3; print $4 }' | sort -u | paste -sd,)
links="tcp sport != { $agents } tcp dport != { $agents }"
rule "$links" 'tcp flags & psh != 0' drop
rule "$links" 'tcp flags == ack' drop
touch go; sleep 2
heal; rule "$links" 'tcp flags & psh != 0' drop
sleep 20.5; heal; healed=$SECONDS
goes_on 40 || grep -q ^failed out0 || { echo "BUG: nothing has moved for 40 s"; exit 1; }
# The epochs that show it to go on take a second or two.
stall=$((SECONDS - healed - 2))
((stall <= 10)) && { echo "ok: it went on, or was told, after $stall s"; exit 0; }
echo "BUG: the job stood still for $stall s on a sound network, at a timeout of 4 s"; exit 1
