#!/bin/bash
# F1, G18: over UCX too, a cut that heals well within the timeout only delays. New calls are refused for 8 s of a timeout
# of 30 s while a conveyor is made. With CONTROL=1 it runs over TCP, which waits.
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go RELAY_FABRIC=$([ "$CONTROL" ] && echo tcp || echo ucx-tcp)

start 3 --timeout 30
nft_in() { ip netns exec h$1 nft "${@:2}"; }
nft_in 0 "add table ip t; add chain ip t c { type filter hook input priority 0; }
          add rule ip t c iif eth0 tcp flags & (syn | ack) == syn reject with tcp reset" ||
  { echo "could not run: no firewall"; exit 2; }
touch "$AWAITS"; sleep 8
nft_in 0 flush ruleset
goes_on 30 && { echo "ok: the job went on"; exit 0; }
grep -q '^failed .* broken_link' out* || { cat out*; echo "could not run: this build may lack UCX"; exit 2; }
echo "BUG: $(grep -h '^failed .* broken_link' out* | head -n 1 | cut -d' ' -f3-)"; exit 1
