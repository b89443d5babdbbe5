#!/bin/bash
# docs/guarantees.md: where a link between two live hosts dies, one end is named, and "that end gets `Reason::excluded` and the same list".
# No packet of over 1,400 bytes passes between two hosts, so one is named at the second failure.
source "$(dirname "$0")/common.bash"
export REGROUPS=1

start 2 --timeout 2
for h in 0 1; do ip -n h$h link set eth0 gso_max_segs 1; done
rule ip length '>' 1400 drop
naming() { grep -hE -m1 '^failed .* [1-9] named' out0 out1; }
for _ in {1..70}; do sleep 1; (($(naming | wc -l) == 2)) && break; done
(($(naming | wc -l) == 2)) || { echo "could not run: the hosts were not both told of a loss"; exit 2; }
naming | grep -q ' excluded ' && { echo "ok: the named end was told so"; exit 0; }
naming; echo "BUG: each host was told that the other was lost"; exit 1
