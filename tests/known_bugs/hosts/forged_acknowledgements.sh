#!/bin/bash
# X4 and P4: a stranger can't keep the dead alive. Host 1 dies without a word, and a stranger on its wire acknowledges whatever
# arrives. The range has no port to spare for signed connections. With CONTROL=1 it has.
source "$(dirname "$0")/common.bash"

cat > forge.py <<'END'
import socket, struct
def summed(data): return struct.pack("!H", -sum(struct.unpack(f"!{len(data) // 2}H", data)) % 65535)
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x0800))
wire.bind(("eth0", 0))
while frame := wire.recv(70000):
    source, target, sent, expected, words, flags = struct.unpack("!HHIIBB", frame[34:48])
    if frame[23] != 6 or flags & 6: continue
    length = struct.unpack("!H", frame[16:18])[0] - 20 - words // 16 * 4
    ends = frame[30:34] + frame[26:30]
    tcp = struct.pack("!HHIIBBH", target, source, expected, (sent + max(length, 1)) % 2**32, 0x50, 0x10, 65535)
    ip = struct.pack("!BBHIBB", 0x45, 0, 40, 0, 64, 6)
    wire.send(frame[6:12] + frame[:6] + frame[12:14] + ip + summed(ip + ends) + ends
              + tcp + summed(ends + struct.pack("!HH", 6, 20) + tcp) + bytes(2))
END

start 2 --timeout 4 --port-range "7100-$([ "$CONTROL" ] && echo 7102 || echo 7101)"
ip -n h0 neigh replace 10.61.0.11 dev eth0 lladdr "$(ip netns exec h1 cat /sys/class/net/eth0/address)"
ip netns exec h1 python3 forge.py & disown
ip -n h1 addr flush dev eth0; kill -KILL ${launcher[1]}
begun=$(date +%s.%N)
took=$(told 0 12)
grep -q '^failed .* 1 named' out0 && { echo "ok: the dead host was named after $took s"; exit 0; }
echo "BUG: the timeout is 4 s, and after 12 s the dead host has not been named"; exit 1
