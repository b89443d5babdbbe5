#!/bin/bash
# The first call runs the variants. Each call prints the next page of their output.
cd "$(dirname "$0")/../.."
[ -f /tmp/out ] || { grep -m1 'cpu family' /proc/cpuinfo; python3 bench/trial/t.py "$@"; } >/tmp/out 2>&1
head -c 1950 /tmp/out; tail -c +1951 /tmp/out >/tmp/out2; mv /tmp/out2 /tmp/out
