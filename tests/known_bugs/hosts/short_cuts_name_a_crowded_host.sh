#!/bin/bash
# B8: "A paused process only delays the epoch." Host 2 has tiny buffers and listening queues, and is paused until Relay's own
# pings and calls have filled them. Then it is cut off again and again for 0.6 s, at a timeout of 2 s. It must not be named.
# With CONTROL=1 there are no cuts.
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go
SETTING=net.core.somaxconn=2
RMEM=4096

start 3 --timeout 2
kill -STOP ${launcher[2]} $(cat /proc/${launcher[2]}/task/${launcher[2]}/children)
touch go
sleep 45
for _ in {1..9}; do
  [ "$CONTROL" ] || cut_off 2
  sleep 0.6; heal; sleep 4
  grep -qE '^failed .* [1-9] named' out0 &&
    { echo "BUG: a paused host was taken for lost: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1; }
done
echo "ok: nobody was named"
