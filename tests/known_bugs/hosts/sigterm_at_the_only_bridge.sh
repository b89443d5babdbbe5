#!/bin/bash
# A host that leaves in good order costs no commit. Here hosts 1 to 3 reach each other only through host 0, which gets
# SIGTERM. With CONTROL=1 no path is dead.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

export RECOVERS=1 COMMITS=1
start 4 --timeout 4
for pair in 12 13 21 23 31 32; do
  [ "$CONTROL" ] || rule ip saddr "10.61.0.1${pair:0:1}" ip daddr "10.61.0.1${pair:1}" drop
done
goes_on 15 || { cat out*; echo "could not run: the dead paths were not bridged"; exit 2; }
kill -TERM "${launcher[0]}"
sleep 20
before=$(grep -c ^done out1)
sleep 2
(($(grep -c ^done out1) > before)) && { echo "ok: the job goes on"; exit 0; }
echo "BUG: the job stands still or has ended: $(tail -n 1 out1)"; exit 1
