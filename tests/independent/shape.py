"""Draws a job's shape and options."""

import dataclasses
import subprocess

KIB = 1024


@dataclasses.dataclass
class Shape:
    per_host: list
    hops: int
    conveyors: int
    max_item_bytes: int
    max_nap_s: float
    memory_bytes: int = 8192 * KIB
    timeout_s: int = 5
    flags: tuple = ()
    uses_updates: bool = False
    emulated: bool = False  # One launcher and no namespaces, so it needs no privileges.


def draw_shape(random, programs, emulated):
    hosts = random.choice((2, 3) if emulated else (2, 3, 3, 4, 5, 6, 8, 16))
    most = 2 if emulated else min(6, 32 // hosts)
    if emulated or random.random() < 0.5:
        per_host = [random.randint(2, most)] * hosts
    else:
        per_host = [random.randint(1, most) for _ in range(hosts - 1)] + [2]
    shape = Shape(per_host, hops=random.randint(1, 3), conveyors=random.randint(1, 2),
                  max_item_bytes=random.choice((16, 16, 100, 1000, 8192)),
                  max_nap_s=random.choice((0.25, 0.25, 0.01, 0 if sum(per_host) < 7 else 0.25)),
                  emulated=emulated)
    wanted = random.choice((128, 1024, 8192)) * KIB
    # `relay plan` knows only even shapes, and a regroup changes the shape: hence the margin.
    while not fits(shape, wanted // 2, programs):
        wanted *= 2
    shape.memory_bytes = wanted
    return shape


def fits(shape, memory_bytes, programs):
    hosts = len(shape.per_host)
    options = {"-n": hosts * (max(shape.per_host) + 1), "--nodes": hosts, "--hops": shape.hops,
               "--item-bytes": shape.max_item_bytes, "--memory": memory_bytes}
    command = [programs / "relay", "plan", *(str(word) for pair in options.items() for word in pair)]
    return subprocess.run(command, capture_output=True, check=memory_bytes > KIB**3).returncode == 0
