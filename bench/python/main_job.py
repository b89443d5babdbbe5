"""relay-bench's main job in Python: random 16-byte updates, added to a table at their target.

    relay run -n 32 python bench/python/main_job.py --items 20000000 --via conveyor

The time is the longest that any process took, from making its first update to the end of the epoch.
It includes adding to the tables and, unless --prepared, making the keys, values and targets. It
leaves out start-up, and verification, in which each sender makes its updates again.
"""

import argparse
import json
import secrets
import sys
import time
from typing import NamedTuple

import numpy as np

import relay

TABLE_SIZE = 65536
HALF = np.uint64(32)
VALUE_FACTOR = np.uint64(0xD1342543DE82EF95)


def scaled(keys, limit):
    """A fair choice below `limit` from the upper half of each key."""
    choices = keys >> HALF
    choices *= np.uint64(limit)
    choices >>= HALF
    return choices.view(np.int64)


class Updates(NamedTuple):
    """What verification needs to know of a batch."""

    targets: np.ndarray
    slots: np.ndarray
    values: np.ndarray


class ViaArray:
    """The tables are the parts of a relay.Array, which does the adding."""

    def __init__(self, job):
        self.ranks = job.size
        self.updates = relay.Updates(job)
        self.carrier = relay.Array(self.updates, TABLE_SIZE * job.size, np.uint64)
        self.table = self.carrier.local

    def make(self, keys):
        return scaled(keys, self.carrier.size), keys * VALUE_FACTOR

    def run(self, batches):
        for indices, values in batches:
            self.carrier.add(indices, values)
        self.updates.finish()

    def describe(self, indices, values):
        return Updates(indices % self.ranks, indices // self.ranks, values)


class ViaConveyor:
    """The items come back to Python, which adds them up with NumPy.

    NumPy before 1.25 adds quickly only with bincount, which works in float64. Values of 24 bits
    keep that exact. Packing is off, so that they still cost eight bytes on the wire.
    """

    ITEM = np.dtype([("key", np.uint64), ("value", np.float64)])

    def __init__(self, job):
        self.ranks = job.size
        self.carrier = relay.Conveyor(job, self.ITEM, packing=False)
        self.table = np.zeros(TABLE_SIZE)

    def make(self, keys):
        items = np.empty(len(keys), self.ITEM)
        items["key"] = keys
        values = keys * VALUE_FACTOR
        values >>= np.uint64(40)
        items["value"] = values.view(np.int64)
        return scaled(keys, self.ranks), items

    def run(self, batches):
        with self.carrier.stream(batches) as arrivals:
            for items, _senders in arrivals:
                self.table += np.bincount(self.slots_of(items), items["value"], TABLE_SIZE)

    def describe(self, targets, items):
        return Updates(targets, self.slots_of(items), items["value"].astype(np.uint64))

    @staticmethod
    def slots_of(items):
        return items["key"].view(np.int64) & (TABLE_SIZE - 1)


def make_batches(way, seed, settings):
    generator = np.random.SFC64(seed)
    for start in range(0, settings.items, settings.batch):
        yield way.make(generator.random_raw(min(settings.batch, settings.items - start)))


def is_verified(way, batches, words):
    """Whether this process has the count, and the sum weighted by slot, that its senders expect."""
    ranks = words.job.size
    weights = np.random.SFC64(0).random_raw(TABLE_SIZE) | np.uint64(1)
    counts = np.zeros(ranks, np.uint64)
    sums = np.zeros(ranks, np.uint64)
    for batch in batches:
        targets, slots, values = way.describe(*batch)
        counts += np.bincount(targets, minlength=ranks).astype(np.uint64)
        np.add.at(sums, targets, weights[slots] * values)
    expected_count = words.exchange(range(ranks), counts).items.sum()
    expected_sum = words.exchange(range(ranks), sums).items.sum()
    return (way.carrier.statistics().pulled == expected_count
            and (weights * way.table.astype(np.uint64)).sum() == expected_sum)


WAYS = {"array": ViaArray, "conveyor": ViaConveyor}


def parse_settings():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--items", type=int, default=1_000_000, help="for each process")
    parser.add_argument("--batch", type=int, default=32768, help="updates in one call")
    parser.add_argument("--via", choices=WAYS, default="array")
    # With --via conveyor on 32 processes, 1,224 million updates a second against 812. It is off
    # because C++ makes its updates inside the timed loop, so it flatters Python. Turn it on to time
    # the package without that. See journal/54-python.md.
    parser.add_argument("--prepared", action="store_true",
                        help="make all the updates before the clock starts")
    return parser.parse_args()


def main():
    settings = parse_settings()
    job = relay.Job.join()
    words = relay.Conveyor(job, np.uint64)

    def from_everyone(word):
        return words.exchange(range(job.size), [word] * job.size).items

    seed = secrets.randbits(64)
    way = WAYS[settings.via](job)
    batches = make_batches(way, seed, settings)
    if settings.prepared:
        batches = list(batches)
    from_everyone(0)
    started_ns = time.monotonic_ns()
    way.run(batches)
    seconds = from_everyone(time.monotonic_ns() - started_ns).max() / 1e9

    is_right = is_verified(way, make_batches(way, seed, settings), words)
    verified = bool(from_everyone(int(is_right)).all())
    if job.rank == 0:
        print(json.dumps({"verified": verified, "seconds": seconds, **vars(settings),
                          "updates_per_s": settings.items * job.size / seconds}))
    return 0 if verified else 1


if __name__ == "__main__":
    sys.exit(main())
