#!/bin/bash
# B6: if a process "stays unreachable past a timeout, every survivor gets an epoch-failed result naming the lost processes".
# No packet of over 1,200 bytes gets to or from host 1. Each generation begins with epochs whose packets just fit, and the later ones are not full.
# The second failure must name a host. With CONTROL=1 there are no such epochs.
source "$(dirname "$0")/common.bash"
export REGROUPS=1 ITEMS=310
[ "$CONTROL" ] || export FIRST_ITEMS=260

start 2 --timeout 2
for h in 0 1; do ip -n h$h link set eth0 gso_max_segs 1; done
rule ip length '>' 1200 drop
for _ in {1..80}; do
  sleep 1
  grep -qE '^failed .* [1-9] named' out0 && { echo "ok: a host was named"; exit 0; }
  (($(grep -c ^failed out0) >= 3)) && break
done
echo "BUG: nobody was named, and the job failed $(grep -c ^failed out0) times"; exit 1
