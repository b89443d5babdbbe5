#!/bin/bash
# G17 and G18: a pause only delays, and so does a cut that heals well within the timeout. At a timeout of 10 s both launchers are
# paused, and host 1 is cut off four times for at most 6 s, each time over a retransmission. With CONTROL=1 nobody is paused.
source "$(dirname "$0")/common.bash"

start 2 --timeout 10
[ "$CONTROL" ] || kill -STOP "${launcher[@]}"
# The retries come after about 7.5, 14 and 27 s.
cut_off 1; sleep 5; heal
sleep 1; cut_off 1; sleep 4; heal
sleep 1.5; cut_off 1; sleep 6; heal
sleep 6; cut_off 1; sleep 6; heal
kill -CONT "${launcher[@]}"
goes_on 40 && { echo "ok: the cuts only delayed"; exit 0; }
why=$(grep -h ^failed out0 | cut -d' ' -f3-)
echo "BUG: after four short cuts beside paused launchers: ${why:-nothing has moved for 40 s}"; exit 1
