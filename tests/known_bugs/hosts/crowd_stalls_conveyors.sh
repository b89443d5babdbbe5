#!/bin/bash
# X4: strangers can't hold up the job. Three keep 7,000 silent calls each at a process's port while conveyors are made,
# on two cores that they share with the job. With CONTROL=1 there is no crowd.
source "$(dirname "$0")/common.bash"
c++ -O1 "$here/silent_crowd.cpp" -o crowd || { echo "could not build"; exit 2; }
ulimit -n 7100 || { echo "could not run: needs 7,100 descriptors"; exit 2; }
taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" $$ >/dev/null
export ITEMS=0 NEW_CONVEYORS=1

start 3 --timeout 4
process=$(tr -d ' ' </proc/${launcher[2]}/task/${launcher[2]}/children)
port=$(ip netns exec h2 ss -Htlnp | awk -v p="pid=$process," '$0 ~ p { sub(/.*:/, "", $4); print $4 }')
for _ in 1 2 3; do
  [ "$CONTROL" ] || { ip netns exec h2 ./crowd 10.61.0.12 "$port" & disown; }
done
sleep 3
goes_on 20 && { echo "ok: conveyors were made"; exit 0; }
echo "BUG: not even one conveyor a second was made. $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
