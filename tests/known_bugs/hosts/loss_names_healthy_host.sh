#!/bin/bash
# G18 and G21: "Delay and packet loss ... excuse nothing" (docs/chaos.md). For a minute, ten hosts lose a quarter of their
# packets, at a timeout of 4 s. Nothing is cut or killed. With CONTROL=1 they lose 2%.
source "$(dirname "$0")/common.bash"

percent=${PERCENT:-25}
[ "$CONTROL" ] && percent=2
start ${HOSTS:-10} --timeout ${TIMEOUT:-4}
rule ip protocol tcp numgen random mod 100 '<' $percent drop
for ((waited = 0; waited < ${LENGTH:-60}; waited++)); do sleep 1; grep -q ^failed out* && break; done
heal
goes_on 40 && { echo "ok: the losses only delayed"; exit 0; }
echo "BUG: after $waited s of $percent% loss: $(grep -h ^failed out* | head -n 1 | cut -d' ' -f3-)"; exit 1
