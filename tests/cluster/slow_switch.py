"""A switch that delays every packet, for kernels without netem. Its ports are TUN devices."""

import collections
import fcntl
import os
import select
import socket
import struct
import threading
import time

TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000
DESTINATION = slice(16, 20)


class SlowSwitch:
    def __init__(self, round_trip_s: float) -> None:
        self.delay_s = round_trip_s / 2
        self.ports: dict[bytes, int] = {}
        self.is_closed = False
        self.thread = threading.Thread(target=self.forward, daemon=True)

    def add_port(self, device: str, address: str) -> None:
        """Makes that device, which then gets the packets for that IPv4 address."""
        port = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(port, TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_NO_PI))
        self.ports[socket.inet_aton(address)] = port

    def start(self) -> None:
        """Once all the devices are up."""
        self.thread.start()

    def close(self) -> None:
        self.is_closed = True
        if self.thread.is_alive():
            self.thread.join()
        for port in self.ports.values():
            os.close(port)

    def forward(self) -> None:
        on_their_way: collections.deque[tuple[float, bytes]] = collections.deque()
        while not self.is_closed:
            wait_s = on_their_way[0][0] - time.monotonic() if on_their_way else 0.1
            for port in select.select(self.ports.values(), [], [], max(wait_s, 0))[0]:
                on_their_way.append((time.monotonic() + self.delay_s, os.read(port, 1 << 16)))
            while on_their_way and on_their_way[0][0] <= time.monotonic():
                packet = on_their_way.popleft()[1]
                if packet[DESTINATION] in self.ports:
                    os.write(self.ports[packet[DESTINATION]], packet)
