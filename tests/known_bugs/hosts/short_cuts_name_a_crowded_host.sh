#!/bin/bash
# B8: "A paused process only delays the epoch." Strangers fill the queues of host 2, which is then paused, and is cut off
# once or twice for 2.9 s, at a timeout of 4 s. It must not be named. With CONTROL=1 there are no strangers.
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go
SETTING=net.core.somaxconn=8

start 3 --timeout 4
ip addr add 10.77.0.200/24 dev hub
[ "$CONTROL" ] || { python3 - $(ip netns exec h2 ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }') <<'END' & disown; }
import collections, socket, sys, time
held = collections.deque(maxlen=900)
while True:
    for port in sys.argv[1:]:
        held.append(socket.socket())
        held[-1].setblocking(False)
        held[-1].connect_ex(("10.77.0.12", int(port)))
    time.sleep(0.01)
END
sleep 1
kill -STOP ${launcher[2]} $(cat /proc/${launcher[2]}/task/${launcher[2]}/children)
touch go
for gap in 2.5 4.2; do
  sleep $gap; cut_off 2; sleep 2.9; heal; sleep 1
  grep -qE '^failed .* [1-9] named' out0 &&
    { echo "BUG: a paused host was taken for lost: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1; }
done
echo "ok: nobody was named"
