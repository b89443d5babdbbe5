#!/bin/bash
# G18: "a cut that heals well within the timeout" only delays. With all settings at their defaults, host 1 is cut off
# for 16, 12 and 14 s, and between the cuts the network is whole for 6 and 12 s. Each cut covers one
# retransmission of a connection that is backing off. With CONTROL=1 there is only the first.
source "$(dirname "$0")/common.bash"

start 3
cut_off 1; sleep 16; heal
if [ ! "$CONTROL" ]; then
  sleep 6; cut_off 1; sleep 12; heal
  sleep 12; cut_off 1; sleep 14; heal
fi
goes_on 48 && { echo "ok: the cuts only delayed"; exit 0; }
why=$(grep -h ^failed out0 | cut -d' ' -f3-)
echo "BUG: after cuts of 16, 12 and 14 s: ${why:-nothing has moved for 48 s}"; exit 1
