#!/bin/bash
# B6: a process is lost if it "stays unreachable past a timeout". Host 1 is paused, and strangers fill its tiny listening queues.
# It is then cut off a few times for 3.3 s, at a timeout of 4 s. With CONTROL=1 that is for 2 s.
# shellcheck source=common.bash
source "$(dirname "$0")/common.bash"
export AWAITS=$work/go
SETTING=net.core.somaxconn=2

start 2 --timeout 4
read -ra ranks < "/proc/${launcher[1]}/task/${launcher[1]}/children"
kill -STOP "${launcher[1]}" "${ranks[@]}"
for port in $(ip netns exec h1 ss -Htln | awk '{ sub(/.*:/, "", $4); print $4 }'); do
  for _ in {1..4}; do ip netns exec h0 timeout 0.3 bash -c ": >/dev/tcp/10.61.0.11/$port" 2>/dev/null; done
done
touch go
for _ in {1..8}; do
  sleep 3
  cut_off 1; sleep "$([ "$CONTROL" ] && echo 2 || echo 3.3)"; heal; sleep 2
  grep -qE '^failed .* [1-9] named' out0 &&
    { echo "BUG: a paused host was taken for lost: $(grep -h ^failed out0 | cut -d' ' -f3-)"; exit 1; }
done
echo "ok: nobody was named"
