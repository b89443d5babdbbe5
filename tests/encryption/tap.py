"""A switch that keeps every byte that TCP carries through it, and may alter some."""

import collections
import os
import select
import struct

from slow_switch import DESTINATION, SlowSwitch

TCP, SYN = 6, 2


def with_checksum(packet, tcp):
    """`tcp` is where its TCP header starts."""
    packet[tcp + 16:tcp + 18] = bytes(2)
    summed = packet[12:20] + struct.pack("!HH", TCP, len(packet) - tcp) + packet[tcp:]
    summed += bytes(len(summed) % 2)
    packet[tcp + 16:tcp + 18] = struct.pack("!H", 0xffff - int.from_bytes(summed, "big") % 0xffff)
    return packet


class Tap(SlowSwitch):
    def __init__(self):
        super().__init__(round_trip_s=0)
        # Given a packet's data, it says which byte to alter, if any.
        self.choose_victim = lambda data: None
        self.first_numbers = {}
        self.segments = collections.defaultdict(dict)

    def streams(self):
        """Each direction of each connection, as far as it was seen whole."""
        streams = []
        for segments in list(self.segments.values()):
            streams.append(bytearray())
            for offset, data in sorted(segments.copy().items()):
                if offset <= len(streams[-1]):
                    streams[-1][offset:offset + len(data)] = data
        return streams

    def forward(self):
        while not self.is_closed:
            for port in select.select(self.ports.values(), [], [], 0.1)[0]:
                packet = os.read(port, 1 << 16)
                if packet[DESTINATION] in self.ports:
                    os.write(self.ports[packet[DESTINATION]], self.inspect(packet))

    def inspect(self, packet):
        if packet[0] >> 4 != 4 or packet[9] != TCP:
            return packet
        tcp = 4 * (packet[0] & 0xf)
        ends = packet[12:20] + packet[tcp:tcp + 4]
        number = int.from_bytes(packet[tcp + 4:tcp + 8], "big")
        if packet[tcp + 13] & SYN:
            self.first_numbers[ends] = number + 1
        start = tcp + 4 * (packet[tcp + 12] >> 4)
        data = packet[start:]
        if not data:
            return packet
        first = self.first_numbers[ends]
        self.segments[ends, first][(number - first) % 2**32] = data
        victim = self.choose_victim(data)
        if victim is None:
            return packet
        altered = bytearray(packet)
        altered[start + victim] ^= 0x10
        return with_checksum(altered, tcp)
