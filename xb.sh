#!/bin/bash
L="X_POOL=38 X_LAST=16 X_TWOWAY=55 X_CREDIT=62"
V=("X_A=1" "X_SHARES=0" "$L" "$L X_BLOCK=8" "X_LAST=18 X_TWOWAY=55 X_CREDIT=48 X_SHARES=0" "RELAY_LANES=off X_CREDIT=48 X_SHARES=0" "X_SHARES=0 X_SORT=1")
[ -f src/os/x.hpp ] || V=("X_A=1" "RELAY_LANES=off")
for s in "32 8 40" "16 16 40" "32 32 20" "128 32 6" "256 16 3" "1024 64 1"; do set -- $s; echo -n "$1/$2:"
for v in "${V[@]}"; do env $v timeout 40 build/bin/relay run -n $1 --emulate-nodes $2 build/bin/relay-bench --items ${3}000000 --json 2>/dev/null | grep -o '"verified":true.*' | grep -oE '"seconds":[0-9]+\.[0-9]{2}' | cut -d: -f2 | xargs printf ' %s'; done; echo; done
