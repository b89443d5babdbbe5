#!/bin/bash
# docs/guarantees.md: if a conveyor's connection can't be made, the job is told "within the timeout plus 2 s".
# Host 1's launcher is paused, and a firewall drops the calls from and to its process.
# The job is given five timeouts. With CONTROL=1 nothing is paused.
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go ITEMS=0 RELAY_HOPS=1

start 3 --timeout 4 env RELAY_PORT_RANGE=9100-9100
for hook in input output; do
  ip netns exec h1 nft "add table ip t; add chain ip t calls_$hook { type filter hook $hook priority 0; }
                        add rule ip t calls_$hook tcp dport 9100 drop" || exit 2
done
[ "$CONTROL" ] || kill -STOP "${launcher[1]}"
begun=$(date +%s.%N); touch go
took=$(told 0 20)
[ "$took" ] && { echo "ok: told after $took s"; exit 0; }
grep -q '^done .* on 3' out0 && { echo "could not run: the calls were not dropped"; exit 2; }
kill -CONT "${launcher[1]}"
echo "BUG: with a timeout of 4 s, nobody was told until the launcher woke, after $(told 0 10) s"; exit 1
