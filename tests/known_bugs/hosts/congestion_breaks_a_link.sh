#!/bin/bash
# P5: a slow network only delays. Others' traffic keeps a short queue at 1 Mbit/s so full that only small packets find
# room, for 70 s. Nothing is at fault, so no epoch may fail. With CONTROL=1 there is no such traffic.
source "$(dirname "$0")/common.bash"
command -v tc >/dev/null || { echo "could not run: needs tc"; exit 2; }

start 2 --timeout 2
ip -n h0 link set eth0 gso_max_segs 1
tc qdisc replace dev v1 root tbf rate 1mbit burst 3000 limit 6480 || { echo "could not run: needs the tbf queue"; exit 2; }
[ "$CONTROL" ] || ip netns exec h0 python3 - <<'END'
import socket, time
with socket.socket(type=socket.SOCK_DGRAM) as other:
    for _ in range(35_000):
        for _ in range(4):
            other.sendto(bytes(300), ("10.61.0.11", 9))
        time.sleep(0.002)
END
goes_on 30 && { echo "ok: no epoch failed"; exit 0; }
echo "BUG: $(grep -m1 ^failed out0 | cut -d' ' -f3-)"; exit 1
