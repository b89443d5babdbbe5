"""Splits the time of the busiest kind of link during one phase into shares that sum to 1."""
import bisect
import statistics
from typing import Any, Callable, Optional

from network import Queue, Sample

HEADER_BYTES = 66  # Ethernet, IPv4, and TCP with timestamps. No preamble, gap or FCS.
MIDDLE = (0.15, 0.75)  # The middle of a phase, as shares of its bytes.
SHARES = "payload framing headers acks resent start middle tail".split()


class Traffic:
    """What the pattern asks of the mean uplink or, under skew, of the first host's downlink."""

    def __init__(self, words: list[str], hosts: int, each: int) -> None:
        def harmonic(count: int) -> float:
            return sum(1 / (rank + 1) for rank in range(count))

        hot_share: Optional[float] = None
        if "zipf" in words:
            hot_share = harmonic(each) / harmonic(hosts * each)
        elif {"hot", "hot-keys"} & set(words):
            hot_share = 0.3 + 0.7 / hosts
        self.is_skewed = hot_share is not None
        # Items that cross, for each of one process's: on all links, and on that one.
        self.all_crossings = each * (hosts - 1)
        self.crossings = self.all_crossings * (hot_share or 1 / hosts)

    def links_in(self, sample: Sample) -> list[Queue]:
        return sample.downlinks[:1] if self.is_skewed else sample.uplinks


def interpolate(x: float, xs: list[float], ys: list[float]) -> float:
    right = min(max(bisect.bisect(xs, x), 1), len(xs) - 1)
    part = min((x - xs[right - 1]) / (xs[right] - xs[right - 1] or 1), 1)
    return ys[right - 1] + (ys[right] - ys[right - 1]) * part


def account(result: dict[str, Any], samples: list[Sample], traffic: Traffic,
            bytes_per_s: float) -> dict[str, float]:
    """`result` is the program's line of JSON."""
    times = [sample.time for sample in samples]
    sent = [statistics.fmean(link.bytes for link in traffic.links_in(s)) for s in samples]
    seconds: float = result["seconds"]
    end_of_traffic = interpolate(sent[-1] - 0.002 * (sent[-1] - sent[0]), sent, times)
    begin: float = result.get("first_push_unix_time") or end_of_traffic - seconds

    def growth(of: Callable[[Sample], float]) -> float:
        values = [of(sample) for sample in samples]
        return interpolate(begin + seconds, times, values) - interpolate(begin, times, values)

    def tcp(name: str) -> float:
        return growth(lambda sample: sample.tcp[name])

    total = growth(lambda s: statistics.fmean(link.bytes for link in traffic.links_in(s)))
    packets = growth(lambda s: statistics.fmean(link.packets for link in traffic.links_in(s)))
    items = result["items"] * result["epochs"]
    payload = items * traffic.crossings * result["item_bytes"]
    if traffic.is_skewed:
        # Only the whole job's bytes are known, so all that comes beside the payload is framing.
        written, acks = total - packets * HEADER_BYTES, 0.0
    else:
        all_payload = items * traffic.all_crossings * result["item_bytes"]
        written = payload * (result.get("wire_bytes") or all_payload) / all_payload
        acks = (packets * (tcp("OutSegs") - tcp("TCPOrigDataSent"))
                / (tcp("OutSegs") + tcp("RetransSegs")))
    if result.get("values") == "one":  # Of {key, 1} only the key needs to travel.
        payload /= 2

    sent_before = interpolate(begin, times, sent)
    first, last = (interpolate(sent_before + share * total, sent, times) for share in MIDDLE)
    pace = (MIDDLE[1] - MIDDLE[0]) * total / (last - first)
    parts = [payload,
             written - payload,
             (packets - acks) * HEADER_BYTES,
             acks * HEADER_BYTES,
             total - packets * HEADER_BYTES - written,
             (first - begin - MIDDLE[0] * total / pace) * bytes_per_s,
             total / pace * bytes_per_s - total,
             (begin + seconds - last - (1 - MIDDLE[1]) * total / pace) * bytes_per_s]
    return dict(zip(SHARES, (part / bytes_per_s / seconds for part in parts)),
                steady=payload / total * pace / bytes_per_s,
                item_bytes=total / items / traffic.crossings,
                drops=growth(lambda s: statistics.fmean(port.drops for port in s.downlinks)),
                busy=1 - growth(lambda s: s.idle_s) / seconds,
                seconds=seconds)
