#!/bin/bash
# docs/guarantees.md: a dead path between two live hosts costs one of its ends, and the rest go on.
# A firewall on host 1 resets each connection of its process at the first large packet, in every
# generation. The job is given eight. With CONTROL=1 the firewall goes after the first failure.
source "$(dirname "$0")/common.bash"
export REGROUPS=1 RELAY_HOPS=1

start 3 --timeout 4 env RELAY_PORT_RANGE=9100-9100
ip netns exec h1 nft "add table ip t; add chain ip t c { type filter hook input priority 0; }
                      add rule ip t c tcp dport 9100 meta length gt 1000 reject with tcp reset
                      add rule ip t c tcp sport 9100 meta length gt 1000 reject with tcp reset" || exit 2
for _ in {1..300}; do
  sleep 0.2
  grep -q '^done .* on 2' out0 && { echo "ok: the job goes on without host 1"; exit 0; }
  failures=$(grep -c '^failed .* 0 named' out0)
  ((failures >= 8)) && { echo "BUG: $failures generations in a row failed, and nobody was named"; exit 1; }
  if [ "$CONTROL" ] && ((failures > 0)); then
    ip netns exec h1 nft flush ruleset
    (($(tail -20 out0 | grep -c ^done) == 20)) && { echo "ok: the job goes on whole"; exit 0; }
  fi
done
tail -5 out0; echo "could not run: the resets did not fail the job"; exit 2
