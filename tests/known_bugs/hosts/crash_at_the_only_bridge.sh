#!/bin/bash
# A dead path that a third host can bridge only delays. Hosts 0 and 1 reach 2 and 3 only through
# host 4. Its one process is killed, but not its launcher, which carries the detours.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/common.bash"

export RECOVERS=1 COMMITS=1
start 5 --timeout 6
part 0,1 2,3
sleep 3
goes_on 30 || { cat out*; echo "could not run: the dead paths were not bridged"; exit 2; }
kill -KILL "$(pgrep -P "${launcher[4]}")"
says "state is gone" 25 || { echo "ok: the commit was not lost"; exit 0; }
echo "BUG: one crash cost the job and its commit"; exit 1
