#!/bin/bash
# relay evict refuses to remove the only bridge between other hosts. Here it comes just as the
# paths from hosts 0 and 1 to 2 and 3 have begun to drop large packets.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

export RECOVERS=1 COMMITS=1
start 5
part 0,1 2,3 "ip length > 600"
ip netns exec h0 relay evict --force --rank 4 --pid "${launcher[0]}" ||
  { echo "ok: the eviction was refused"; exit 0; }
says "could not be called|state is gone" 50 || { echo "ok: nobody else was lost"; exit 0; }
echo "BUG: the eviction was granted, and parted the others"; exit 1
