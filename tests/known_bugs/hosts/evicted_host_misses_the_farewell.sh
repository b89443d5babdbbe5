#!/bin/bash
# F13: only a host that was unreachable for the timeout is named. Host 2 is cut off for 19 s, at a timeout of 24 s. Meanwhile it is
# evicted, and the others end. Their kernels try to tell it after about 15 and 28 s. With CONTROL=1 they don't act as before Linux 6.15.
source "$(dirname "$0")/common.bash"

[ "$CONTROL" ] || as_before_linux_6_15
export ENDS_WELL=1
start 3 --timeout 24
cut_off 2
ip netns exec h0 relay evict --pid "${launcher[0]}" --rank=2 >evicted 2>&1 &
sleep 19; heal
wait $! || { cat evicted; echo "could not run: the eviction was refused"; exit 2; }
begun=0; told 2 20 >/dev/null
grep -q '^failed .* lost 2 named' out2 || { echo "ok: $(grep ^failed out2 | cut -d' ' -f3-)"; exit 0; }
echo "BUG: the evicted host names those that have left: $(grep ^failed out2 | cut -d' ' -f3-)"; exit 1
