#!/usr/bin/env bash
# Each process holds buffers for only a few dozen neighbours, also if it is alone on its node.
neighbours() { relay plan -n 256 --nodes "$1" --json | grep -oP '"max_neighbours":\K\d+'; }

[ "$(neighbours 16)" -le 64 ] || { echo "the control went wrong"; exit 2; }
count=$(neighbours 256) || exit 2
[ "$count" -le 64 ] || { echo "BUG: a lone process has $count neighbours"; exit 1; }
