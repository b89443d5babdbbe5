#!/bin/bash
# B6: if a process "stays unreachable past a timeout, every survivor gets an epoch-failed result naming the lost processes".
# No packet of over 1,200 bytes gets to or from host 2, as after a wrong MTU, so no item does. Within 20 timeouts the other
# two must get rid of it, or else be told that they can't go on. With CONTROL=1 small packets are dropped too.
source "$(dirname "$0")/common.bash"
export REGROUPS=1

start 3 --timeout 4
least=$([ "$CONTROL" ] && echo 0 || echo 1200)
rule ip saddr 10.77.0.12 ip length '>' $least drop; rule ip daddr 10.77.0.12 ip length '>' $least drop
for _ in {1..80}; do
  sleep 1
  grep -qE '^failed .* [1-9] named|^refused' out0 && { echo "ok: $(grep ^failed out0 | tail -n 1 | cut -d' ' -f3-)"; exit 0; }
done
echo "BUG: in 80 s nobody was named, and the job failed and regrouped $(grep -c '^failed .* broken_link' out0) times without an epoch done"; exit 1
