#!/bin/bash
# P5: the pause limit turns a pause into a loss, and a cut only does not count towards it. With a limit of 8 s, host 1
# is paused, and cut off for 3 s in every 9. With CONTROL=1 there is no cut.
source "$(dirname "$0")/common.bash"
export REGROUPS=1

start 3 --timeout 10 --pause-limit 8
begun=$(date +%s.%N); kill -STOP "${launcher[1]}"
for _ in 1 2 3 4; do
  [ "$CONTROL" ] || cut_off 1
  sleep 3; heal; sleep 6
done
took=$(told 0 1)
[ "$took" ] && { echo "ok: told after $took s"; exit 0; }
echo "BUG: not named after 24 s of a pause on a working network"; exit 1
