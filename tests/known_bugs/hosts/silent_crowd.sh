#!/bin/bash
# X4: strangers can't fail a running epoch. One keeps 7,000 silent calls at a process's port while conveyors are made,
# on two cores that it shares with the job. The bug shows in few runs. With CONTROL=1 there is no crowd.
source "$(dirname "$0")/common.bash"
c++ -O1 "$here/silent_crowd.cpp" -o crowd || { echo "could not build"; exit 2; }
ulimit -n 7100 || { echo "could not run: needs 7,100 descriptors"; exit 2; }
taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" $$ >/dev/null
export ITEMS=0 NEW_CONVEYORS=1

start 3 --timeout 4
process=$(tr -d ' ' </proc/${launcher[2]}/task/${launcher[2]}/children)
port=$(ip netns exec h2 ss -Htlnp | awk -v p="pid=$process," '$0 ~ p { sub(/.*:/, "", $4); print $4 }')
[ "$CONTROL" ] || ip netns exec h2 ./crowd 10.77.0.12 "$port" &
disown
begun=$(date +%s.%N)
[ "$(told 0 30)" ] || { echo "ok: nobody was named"; exit 0; }
echo "BUG: all processes were healthy: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
