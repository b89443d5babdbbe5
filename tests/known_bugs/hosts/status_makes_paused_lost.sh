#!/bin/bash
# B8: "A paused process only delays the epoch." Host 1's process is paused, and `relay status` is asked on host 0 until the
# paused one's queue of new connections is full. That takes hours of polling by default, so the hosts' queues are 128 long, as on
# older systems. Then the others, back from work of their own, make a conveyor. With CONTROL=1 nobody asks.
source "$(dirname "$0")/common.bash"
export AWAITS=go SETTING=net.core.somaxconn=128

start 2 --timeout 4
sleeper=$(cat /proc/${launcher[1]}/task/${launcher[1]}/children)
kill -STOP $sleeper
[ "$CONTROL" ] || for _ in {1..140}; do ip netns exec h0 relay status --pid ${launcher[0]} --interval 0.01 --wait 0.02 > /dev/null 2>&1; done
touch go; sleep 15; kill -CONT $sleeper
goes_on 20 && { echo "ok: the pause only delayed"; exit 0; }
echo "BUG: a paused process was taken for lost: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1
