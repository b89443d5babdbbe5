#!/bin/bash
# Promise (docs/launchers.md): a drain is refused if its hosts are the only bridges. Hosts 0 and 2
# reach 1 and 3 only through 4, whose process is killed. Then host 2, which bridges nothing, is
# drained. With CONTROL=1 that process lives.
# shellcheck disable=SC1091
source "$(dirname "$0")/common.bash"

export RECOVERS=1 COMMITS=1 RELAY_NOTICE_WAIT_S=0
start 5
part ""
sleep 1
works_on 5 20 || give_up "the paths were not bridged"
[ "$CONTROL" ] || { crash_process_of 4; works_on 4 30; } || give_up "the job did not go on"
order drain 2 >said 2>&1 && { echo "ok: it was drained"; exit 0; }
cat said
grep -q 'only through this host' said || give_up "the drain failed in another way"
echo "BUG: host 2 is called the only bridge to hosts that it can't reach itself"; exit 1
