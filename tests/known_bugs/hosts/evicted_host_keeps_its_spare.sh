#!/bin/bash
# Promise (docs/launchers.md): an evicted host is dropped. Host 3 has a spare, and is cut off and
# evicted. Two others are drained in turn, and then the cut heals. With CONTROL=1 none is drained.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"

export RECOVERS=1 COMMITS=1 RELAY_NOTICE_WAIT_S=0
SPARE_ON=3 start 6
cut_off 3
{ order evict 3 && works_on 5 20; } || give_up "the eviction failed"
for host in 5 4; do
  [ "$CONTROL" ] || { order drain $host && works_on $((host - 1)) 20; } || give_up "a drain failed"
done
heal
for _ in {1..100}; do
  is_running 3 || { echo "ok: its launcher has ended"; exit 0; }
  sleep 0.2
done
grep -v ^done out3
grep -q '^failed' out3 || give_up "the evicted host heard nothing"
echo "BUG: the evicted host keeps its launcher and its spare"; exit 1
