"""relay-bench's main job in Python: random 16-byte updates, added to a table at their target.

    relay run -n 32 python bench/python/main_job.py --items 20000000 --via conveyor

The time is the longest that any process took, from making its first update to the end of the epoch.
It includes making the keys, values and targets, and adding to the tables. It leaves out start-up
and verification, in which each sender makes its updates again. The output is one line of JSON.
"""

import argparse
import json
import secrets
import sys
import time

import numpy as np

import relay

TABLE_SIZE = 65536
# NumPy before 1.25 adds quickly only with bincount, which works in float64. Values of 24 bits keep
# that exact. Packing is off, so that they still cost eight bytes on the wire.
UPDATE = np.dtype([("key", np.uint64), ("value", np.float64)])
VALUE_SHIFT = np.uint64(40)
HALF = np.uint64(32)


class Workload:
    """One process's updates. A key's upper half chooses its target, and its lowest bits a slot."""

    def __init__(self, job, seed, items, batch_items):
        self.job = job
        self.seed = seed
        self.items = items
        self.batch_items = batch_items

    def keys(self):
        generator = np.random.SFC64([self.seed, self.job.rank])
        for start in range(0, self.items, self.batch_items):
            yield generator.random_raw(min(self.batch_items, self.items - start))

    def targets_of(self, keys):
        targets = keys >> HALF
        targets *= np.uint64(self.job.size)
        targets >>= HALF
        return targets

    @staticmethod
    def slots_of(keys):
        return keys & np.uint64(TABLE_SIZE - 1)

    @staticmethod
    def values_of(keys):
        values = keys * np.uint64(0xD1342543DE82EF95)
        values >>= VALUE_SHIFT
        return values.view(np.int64)


class ViaConveyor:
    """The items come back to Python, which adds them up with NumPy."""

    def __init__(self, workload):
        self.workload = workload
        self.carrier = relay.Conveyor(workload.job, UPDATE, packing=False)
        self.table = np.zeros(TABLE_SIZE)

    def batches(self):
        room = np.empty(self.workload.batch_items, UPDATE)
        for keys in self.workload.keys():
            updates = room[:len(keys)]
            updates["key"] = keys
            updates["value"] = self.workload.values_of(keys)
            yield self.workload.targets_of(keys), updates

    def run(self):
        for updates, _senders in self.carrier.stream(self.batches()):
            slots = self.workload.slots_of(updates["key"]).view(np.int64)
            self.table += np.bincount(slots, updates["value"], TABLE_SIZE)


class ViaArray:
    """The tables are the parts of a relay.Array, which does the adding."""

    def __init__(self, workload):
        self.workload = workload
        self.updates = relay.Updates(workload.job)
        self.carrier = relay.Array(self.updates, TABLE_SIZE * workload.job.size, packing=False)
        self.table = self.carrier.local

    def run(self):
        for keys in self.workload.keys():
            indices = self.workload.slots_of(keys)
            indices *= np.uint64(self.workload.job.size)
            indices += self.workload.targets_of(keys)
            self.carrier.add(indices, self.workload.values_of(keys))
        self.updates.finish()


def is_verified(workload, way, words):
    """Whether this process has the count, and the sum weighted by slot, that its senders expect."""
    job = workload.job
    weights = np.random.SFC64(workload.seed).random_raw(TABLE_SIZE) | np.uint64(1)
    counts = np.zeros(job.size, np.uint64)
    sums = np.zeros(job.size, np.uint64)
    for keys in workload.keys():
        targets = workload.targets_of(keys).astype(np.int64)
        counts += np.bincount(targets, minlength=job.size).astype(np.uint64)
        weighted = weights[workload.slots_of(keys)] * workload.values_of(keys).view(np.uint64)
        np.add.at(sums, targets, weighted)
    expected_count = words.exchange(range(job.size), counts).items.sum()
    expected_sum = words.exchange(range(job.size), sums).items.sum()
    return (way.carrier.statistics().pulled == expected_count
            and (weights * way.table.astype(np.uint64)).sum() == expected_sum)


def main():
    ways = {"conveyor": ViaConveyor, "array": ViaArray}
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--items", type=int, default=1_000_000, help="for each process")
    parser.add_argument("--batch", type=int, default=32768, help="updates made at a time")
    parser.add_argument("--via", choices=ways, default="conveyor")
    settings = parser.parse_args()

    job = relay.Job.join()
    words = relay.Conveyor(job, np.uint64)

    def from_everyone(word):
        return words.exchange(range(job.size), [word] * job.size).items

    seed = int(from_everyone(secrets.randbits(32)).sum())
    workload = Workload(job, seed, settings.items, settings.batch)
    way = ways[settings.via](workload)
    from_everyone(0)
    started_ns = time.monotonic_ns()
    way.run()
    seconds = from_everyone(time.monotonic_ns() - started_ns).max() / 1e9

    verified = bool(from_everyone(int(is_verified(workload, way, words))).all())
    if job.rank == 0:
        print(json.dumps({"via": settings.via, "seconds": seconds, "verified": verified,
                          "items_per_second": settings.items * job.size / seconds}))
    return 0 if verified else 1


if __name__ == "__main__":
    sys.exit(main())
