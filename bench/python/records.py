"""The rate of updates to containers of records, to compare with records.cpp.

    relay run -n 3 --emulate-nodes 3 python bench/python/records.py KEYS

Each process sends prepared batches with keys drawn from KEYS, and prints nanoseconds an update.
"""

import sys
import time
from typing import Any

import numpy as np

import relay

UPDATES = 1 << 23
BATCH = 1 << 18
EXTENSIONS = np.dtype([("n", "u2"), ("left", "u2", 4), ("right", "u2", 4)])
SUMMARY = np.dtype([("n", "u8"), ("sum", "f8"), ("least", "f8"), ("most", "f8")])
PLACE = np.dtype([("read", "u4"), ("at", "u2")])
EDGE = np.dtype([("to", "u8"), ("weight", "f8")])


def main() -> None:
    job = relay.Job.join()
    numbers = np.random.default_rng(job.rank).integers(int(sys.argv[1]), size=UPDATES)

    def measure(name: str, kind: Any, dtype: Any, keys: np.ndarray, **options: Any) -> None:
        updates = relay.Updates(job)
        container = kind(updates, dtype, **options)
        send = container.append if kind is relay.KeyedLists else container.update
        values = np.ones(UPDATES, dtype)
        updates.finish()
        began = time.perf_counter()
        for first in range(0, UPDATES, BATCH):
            send(keys[first:first + BATCH], values[first:first + BATCH])
        updates.finish()
        if job.rank == 0:
            print(f"{name} {(time.perf_counter() - began) * 1e9 / UPDATES:.1f}", flush=True)

    def barcodes() -> np.ndarray:
        keys = np.zeros(UPDATES, "u8,u8,u4")
        keys["f0"], keys["f1"] = numbers, numbers
        return keys.view("S20")

    measure("extensions", relay.HashMap, EXTENSIONS, numbers)
    measure("summary", relay.HashMap, SUMMARY, numbers,
            operation={"n": "add", "sum": "add", "least": "min", "most": "max"})
    measure("or-8", relay.HashMap, np.uint8, numbers, operation="or")
    measure("or-64", relay.HashMap, np.uint64, numbers, operation="or")
    measure("places", relay.KeyedLists, PLACE, numbers)
    measure("edges", relay.KeyedLists, EDGE, numbers)
    measure("barcodes", relay.HashMap, np.int64, barcodes(), key_dtype="S20")


if __name__ == "__main__":
    main()
