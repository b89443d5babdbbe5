#!/bin/bash
# A host that leaves in good order gets no other named. Hosts 0 and 1 reach 2 and 3 only through
# host 4, which calls leave() in a job without a Checkpoints.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

export RECOVERS=1 LEAVES=leave
start 5 --timeout 6
part 0,1 2,3
sleep 3
goes_on 30 || { cat out*; echo "could not run: the dead paths were not bridged"; exit 2; }
touch leave
says "could not be called|for the timeout|quorum|majority" 25 || { tail -n 3 out*; echo "ok: nobody was parted"; exit 0; }
echo "BUG: the bridge left, and parted the others"; exit 1
