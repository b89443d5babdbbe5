#!/bin/bash
# B6: a process is lost if it "stays unreachable past a timeout".
# The timeout is 20 s, and host 2 is cut off for 19.7 s. With CONTROL=1 it is for 16 s.
source "$(dirname "$0")/common.bash"

start 3 --timeout 20
cut_off 2; sleep $([ "$CONTROL" ] && echo 16 || echo 19.7); heal
goes_on 20 && { echo "ok: the job goes on"; exit 0; }
echo "BUG: a cut that was shorter than the timeout gave: $(grep -h ^failed out* | head -n 1 | cut -d' ' -f3-)"; exit 1
