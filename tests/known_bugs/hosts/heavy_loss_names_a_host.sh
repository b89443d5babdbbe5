#!/bin/bash
# G18: packet loss excuses nothing, so no healthy host is named. Eight hosts make conveyor after conveyor at a timeout of 2 s,
# while a quarter of the packets are lost at random for up to 40 s. TIMEOUT, LOSS (in percent) and SPELL (in seconds) change that.
source "$(dirname "$0")/common.bash"

export NEW_CONVEYORS=1 REGROUPS=1
start 8 --timeout ${TIMEOUT:-2}
rule numgen random mod 100 '<' ${LOSS:-25} drop
named() { grep -hE '^failed [0-9.]+ (lost|excluded)' out*; }
begun=$SECONDS
until named >/dev/null || ((SECONDS > begun + ${SPELL:-40})); do sleep 0.2; done
named >/dev/null || { echo "ok: nobody was named, and $(grep -c ^failed out0) outcomes on host 0 were failures"; exit 0; }
echo "BUG: after $((SECONDS - begun)) s of lost packets: $(named | head -n 1 | cut -d' ' -f3-)"; exit 1
