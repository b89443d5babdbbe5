#!/bin/bash
# B6: if a process "stays unreachable past a timeout, every survivor gets an epoch-failed result naming the lost processes".
# No packet of over 100 bytes gets out of the port of host 2's process, so calls to it pass the handshake and hear no more.
# The second failure must name a host.
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go ITEMS=0 REGROUPS=1 RELAY_HOPS=1

start 3 --timeout 2 env RELAY_PORT_RANGE=9100-9100
rule ip saddr 10.77.0.12 tcp sport 9100 ip length '>' 100 drop
touch go
for _ in {1..70}; do
  sleep 1
  grep -qE '^failed .* [1-9] named' out0 && { echo "ok: a host was named"; exit 0; }
  (($(grep -c ^failed out0) >= 2)) && break
done
grep -q '^done .* on 3' out0 && { echo "could not run: the answers were not dropped"; exit 2; }
echo "BUG: nobody was named, and the job failed $(grep -c ^failed out0) times"; exit 1
