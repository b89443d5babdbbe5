#!/bin/bash
# docs/guarantees.md: if a conveyor's connection can't be made, the job is told "within the timeout plus 2 s".
# No packet of over 110 bytes gets to the port of host 2's process, so calls to it pass the handshake and lose their first message.
# The job is given three timeouts.
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go ITEMS=0 RELAY_HOPS=1

start 3 --timeout 4 env RELAY_PORT_RANGE=9100-9100
rule ip daddr 10.77.0.12 tcp dport 9100 ip length '>' 110 drop
begun=$(date +%s.%N); touch go
took=$(told 0 12)
[ "$took" ] && { echo "ok: told after $took s"; exit 0; }
grep -q '^done .* on 3' out0 && { echo "could not run: the messages were not dropped"; exit 2; }
echo "BUG: after 12 s, with a timeout of 4 s, the conveyor is not made and nobody has been told"; exit 1
