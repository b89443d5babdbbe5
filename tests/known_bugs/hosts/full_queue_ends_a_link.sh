#!/bin/bash
# G18: a cut that heals well within the timeout only delays. With all settings at their defaults, the hosts' own queues drop every
# packet for 12 s. Linux then tries twice a second, and ends a connection after net.ipv4.tcp_retries2 tries. With CONTROL=1 that is 100.
source "$(dirname "$0")/common.bash"

[ "$CONTROL" ] && SETTING=net.ipv4.tcp_retries2=100
start 2
for h in 0 1; do
  tc -n h$h qdisc add dev eth0 root pfifo limit 0 || { echo "could not run: needs tc"; exit 2; }
done
sleep 12
for h in 0 1; do tc -n h$h qdisc del dev eth0 root; done
goes_on 40 && { echo "ok: the full queues only delayed"; exit 0; }
echo "BUG: queues that were full for 12 s, at a timeout of 30 s: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
