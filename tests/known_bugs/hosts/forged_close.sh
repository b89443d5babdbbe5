#!/bin/bash
# X4: strangers can't fail a running epoch, and G21: a live process is named only after the timeout. One forged FIN reaches
# the first agent of two, on the connection that it accepted. With CONTROL=1 it is a forged reset instead.
source "$(dirname "$0")/common.bash"
export ITEMS=0 REGROUPS=1

cat > forge.py <<'END'
import os, socket, struct, sys
wire = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
wire.settimeout(20)
while True:  # Until that agent sends a keepalive probe, which shows both sequence numbers.
    its_port, port, sent, expected, _, flags = struct.unpack("!HHIIBB", wire.recv(2000)[20:34])
    if its_port == int(sys.argv[1]) and flags == 0x10:
        break
header = struct.pack("!HHIIBBH", port, its_port, expected, sent, 0x50, 0x04 if os.getenv("CONTROL") else 0x11, 512)
addresses = socket.inet_aton("10.77.0.11") + socket.inet_aton("10.77.0.10")
total = sum(struct.unpack("!14H", addresses + struct.pack("!HH", 6, 20) + header))
wire.sendto(header + struct.pack("!HH", -total % 65535, 0), ("10.77.0.10", 0))
END

start 2 --timeout 10
port=$(ip netns exec h0 ss -Htlnp | awk -v p="pid=${launcher[0]}," '$0 ~ p && $4 !~ /:7000$/ { sub(/.*:/, "", $4); print $4 }')
for _ in {1..5}; do  # A genuine message may overtake it.
  ip netns exec h1 python3 forge.py "$port" || { echo "could not run: no probe was seen"; exit 2; }
  sleep 3
  grep -q '^failed .* 1 named' out0 && { echo "BUG: one packet had a healthy node named"; exit 1; }
done
echo "ok: nobody was named"
