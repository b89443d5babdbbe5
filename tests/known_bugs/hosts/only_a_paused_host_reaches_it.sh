#!/bin/bash
# A dead path that only paused hosts could bridge makes the job wait. Here host 4 reaches only host 3, which is paused,
# and the other three are a quorum. With CONTROL=1 nothing is paused.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

start 5 --timeout 4
[ "$CONTROL" ] || kill -STOP "${launcher[3]}"
for host in 0 1 2; do
  rule ip saddr 10.61.0.14 ip daddr "10.61.0.1$host" drop
  rule ip saddr "10.61.0.1$host" ip daddr 10.61.0.14 drop
done
sleep 9
kill -CONT "${launcher[3]}"
goes_on 10 && { echo "ok: nobody was named"; exit 0; }
grep -q ^failed out0 || { cat out*; echo "could not run: the job stands still"; exit 2; }
echo "BUG: a host that a paused one reaches was named: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
