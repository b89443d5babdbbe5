"""What a UDP echo tells: the round trip, a clock's offset, and when a machine fell silent."""

import socket
import statistics
import struct
import threading
import time

STAMP = struct.Struct("d")
ANSWER = struct.Struct("dd")
PROBE_INTERVAL_S = 0.1


def start_answering(port):
    """Sends each stamp back, with this machine's time."""
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("", port))

    def answer():
        while True:
            stamp, sender = listener.recvfrom(STAMP.size)
            try:
                listener.sendto(stamp + STAMP.pack(time.time()), sender)
            except OSError:
                pass  # The sender sees a lost packet.

    threading.Thread(target=answer, daemon=True).start()


def probe(line, address, timeout_s):
    """When the next answer's probe was sent, answered and back. None if there is no answer."""
    line.settimeout(timeout_s)
    try:
        line.sendto(STAMP.pack(time.time()), address)
        return *ANSWER.unpack(line.recv(ANSWER.size)), time.time()
    except (OSError, struct.error):
        return None


def exchanges(address, count, limit_s):
    deadline = time.monotonic() + limit_s
    address = (socket.gethostbyname(address[0]), address[1])
    found = []
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        while len(found) < count and time.monotonic() < deadline:
            if exchange := probe(line, address, timeout_s=1):
                found.append(exchange)
    return found


def measure_round_trip(address):
    trips = [back - sent for sent, _, back in exchanges(address, count=100, limit_s=5)]
    return {"round_trip_s": statistics.median(trips)} if trips else {}


def measure_clock(address):
    """How far this clock is ahead of that machine's, by the quickest of a few exchanges."""
    found = exchanges(address, count=8, limit_s=10)
    if not found:
        return {}
    sent, answered, back = min(found, key=lambda times: times[2] - times[0])
    return {"clock_offset_s": (sent + back) / 2 - answered, "clock_error_s": (back - sent) / 2}


class Witness:
    """Probes one machine, to learn when a fault from outside cut it off and when that ended."""

    def __init__(self, address):
        self.address = (socket.gethostbyname(address[0]), address[1])
        self.heard = []
        self.is_dismissed = threading.Event()
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        with socket.socket(type=socket.SOCK_DGRAM) as line:
            while not self.is_dismissed.is_set():
                if exchange := probe(line, self.address, PROBE_INTERVAL_S):
                    sent, _, back = exchange
                    self.heard.append(sent)
                    time.sleep(max(0, sent + PROBE_INTERVAL_S - back))

    def longest_silence(self):
        """From the last probe that was answered to the next, or to now."""
        self.is_dismissed.set()
        times = [*sorted(self.heard), time.time()]
        return max(zip(times, times[1:]), key=lambda gap: gap[1] - gap[0], default=None)
