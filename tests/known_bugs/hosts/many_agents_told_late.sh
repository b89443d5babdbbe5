#!/bin/bash
# G13 and B11: a crash is told within 5 s, in a large job too. 512 launchers of one process each meet on
# the loopback of one namespace, and one process is killed. With CONTROL=1 there are 64.
source "$(dirname "$0")/common.bash"
(($(nproc) >= 16)) || { echo "could not run: needs 16 cores"; exit 2; }
ulimit -n 8192 || { echo "could not run: needs 8,192 descriptors"; exit 2; }
export ITEMS=0

count=$([ "$CONTROL" ] && echo 64 || echo 512)
ip link set lo up
for ((h = 0; h < count; h++)); do
  RELAY_SECRET=0123456789abcdef0123456789abcdef relay run -n 1 --no-pin --nodes $count --node-rank $h \
    --rendezvous 127.0.0.1:7000 ./client > out$h 2>&1 &
  launcher[h]=$!; disown
done
for _ in {1..120}; do sleep 1; grep -q ^done out0 && break; done
grep -q ^done out0 || { echo "could not run: the job did not start"; exit 2; }
sleep 5; begun=$(date +%s.%N)
kill -KILL $(cat /proc/${launcher[7]}/task/${launcher[7]}/children)
took=$(told 0 20)
[ "$took" ] && ((${took%.*} < 5)) && { echo "ok: told after $took s"; exit 0; }
echo "BUG: a crash among $count agents was told after ${took:-over 20} s, where 5 are promised"; exit 1
