#!/bin/bash
# P5: a cut that heals well within the timeout only delays. A handler under a cap sends over that link.
# shellcheck source=/dev/null
source "$(dirname "$0")/common.bash"
read -ra flags < <(pkg-config --cflags --libs relay)
c++ -std=c++20 -O1 "${here:?}/chain.cpp" -o client "${flags[@]}" || { echo "could not build"; exit 2; }

start 3 --timeout 30
rule ip saddr 10.77.0.11 ip daddr 10.77.0.12 drop
sleep 8
heal
goes_on 20 && { echo "ok: the job goes on"; exit 0; }
grep -q '^failed overflow' out* || { echo "could not run"; exit 2; }
echo "BUG: a short cut of one link failed the phase with overflow"; exit 1
