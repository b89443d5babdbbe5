"""Reads what the clients wrote down; client/record.hpp writes it."""

import dataclasses
import json
import mmap

WORKING, DONE, FAILED = range(3)
HEAD_WORDS = 8
UNREAD = 2**64 - 1


@dataclasses.dataclass(slots=True)
class Ledger:
    """One process's account of one epoch."""
    status: int
    ended_ns: int
    last_delivery_ns: int
    longest_advance_ns: int
    accepted: list
    delivered: list


def read_events(folder):
    """Every event so far, each with the pid of its process."""
    events = []
    for path in folder.glob("*.events"):
        whole_lines = path.read_text().split("\n")[:-1]
        events += [{**json.loads(line), "pid": int(path.stem)} for line in whole_lines]
    return events


def read_epochs(folder):
    """Maps (generation, round, conveyor) to the ledgers of that epoch, by pid."""
    epochs = {}
    for path in folder.glob("*.ledgers"):
        if path.stat().st_size > 0:
            for epoch, ledger in read_ledgers(path):
                epochs.setdefault(epoch, {})[int(path.stem)] = ledger
    return epochs


def read_ledgers(path):
    with path.open("rb") as file:
        words = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)).cast("Q")
    start = 0
    while start < len(words) and (size := words[start]):
        entry = words[start:start + HEAD_WORDS + 2 * size].tolist()
        counts = entry[HEAD_WORDS:]
        yield tuple(entry[1:4]), Ledger(*entry[4:HEAD_WORDS], counts[:size], counts[size:])
        start += len(entry)
