#!/bin/bash
# Promise (docs/guarantees.md): a launcher without processes stays as a bridge while others need it.
# Large packets stop passing from hosts 0 and 2 to 1 and 3, and at once the process of host 4, their
# only bridge, is killed. With CONTROL=1 the job first works over that bridge.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"

export RECOVERS=1 COMMITS=1
start 5 --timeout 6
part "meta length > 600"
[ -z "$CONTROL" ] || { sleep 1; works_on 5 20; } || give_up "the paths were not bridged"
crash_process_of 4
works_on 4 35 && { echo "ok: all four go on"; exit 0; }
grep -v ^done out*
is_running 4 && give_up "the bridge stayed, and yet the job did not go on"
echo "BUG: the only bridge left with its process, which parted the healthy hosts"; exit 1
