#!/bin/bash
# G29: "A side may regroup only with more than half of the generation's nodes, or half with the lowest ... A node whose
# processes have died still votes." Four hosts split into 0,1 and 2,3, and host 1's process exits with 1, while its launcher lives.
# Hosts 0 and 1 are half with the lowest, so host 0 must go on. It takes a replacement wait, which --restart sets.
# With CONTROL=1 there is no --restart.
source "$(dirname "$0")/common.bash"
export REGROUPS=1 ITEMS=0

start 4 --timeout 4 $([ "$CONTROL" ] || echo --restart)
far='{ 10.77.0.12, 10.77.0.13 }'
rule ip saddr "$far" ip daddr != "$far" drop; rule ip daddr "$far" ip saddr != "$far" drop
sleep 1
kill -USR1 $(cat /proc/${launcher[1]}/task/${launcher[1]}/children)
for _ in {1..200}; do
  sleep 0.2
  grep -q '^done .* on [12]$' out0 && { echo "ok: the lower half went on"; exit 0; }
  grep -q ^refused out0 && break
done
echo "BUG: neither side went on. Host 0: $(grep -v -e ^done -e ^relay: out0 | tail -n 1)"; exit 1
