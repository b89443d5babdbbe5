"""What is compared: each case's shape, workload, yardsticks and score."""

import dataclasses
from typing import Callable


@dataclasses.dataclass(frozen=True)
class Score:
    unit: str
    of: Callable[[dict], float]
    higher_is_better: bool = False

    def ratio(self, relay_run, other_run):
        """Above 1 where Relay did better."""
        ratio = self.of(relay_run) / self.of(other_run)
        return ratio if self.higher_is_better else 1 / ratio


def wire_bytes_per_leaving_item(run):
    return run["wire_bytes"] / (run["updates"] * (1 - 1 / run["nodes"]))


RATE = Score("M updates/s", lambda run: run["updates_per_s"] / 1e6, higher_is_better=True)
EPOCH = Score("us an epoch", lambda run: run["seconds_per_epoch"] * 1e6)
ROUND = Score("us a round", lambda run: run["seconds_per_round"] * 1e6)
WAIT = Score("us, 99% wait", lambda run: run["wait_p99_s"] * 1e6)
WIRE = Score("bytes an item", wire_bytes_per_leaving_item)


@dataclasses.dataclass(frozen=True)
class Tuning:
    """The yardsticks' best settings for a case. bench/yardsticks/README.md has the sweeps."""
    pair_bytes: str = "32K"
    algorithm: str = "linear"
    single_copy: str = "cma"
    connections: int = 1


SKEWED = Tuning("64K", single_copy="none")
FEW_NODES = Tuning("60K", algorithm="pairwise", connections=4)
MANY_NODES = Tuning("16K")


@dataclasses.dataclass(frozen=True)
class Case:
    name: str
    nodes: int
    per_node: int
    items: int
    flags: str = ""
    yardsticks: tuple = ("alltoallv",)
    score: Score = RATE
    epochs: int = 1
    hops: int = 0  # Zero leaves it to Relay.
    tuning: Tuning = Tuning()
    by_default: bool = True

    @property
    def processes(self):
        return self.nodes * self.per_node

    @property
    def is_for_relay_only(self):
        own_flags = ("--latency", "--batch", "--close-early")
        return any(flag in self.flags for flag in own_flags) or self.score is WIRE


MILLION = 1_000_000
OVER_TCP = ("alltoallv", "tcp")

CASES = {case.name: case for case in [
    Case("uniform", 1, 32, 40 * MILLION, yardsticks=("alltoallv", "messages", "local")),
    Case("hot", 1, 32, 10 * MILLION, "--pattern hot", tuning=SKEWED),
    Case("8x4", 8, 4, 20 * MILLION, yardsticks=OVER_TCP, tuning=FEW_NODES),
    Case("8x4-3hops", 8, 4, 20 * MILLION, hops=3, tuning=FEW_NODES),
    Case("16x16", 16, 16, 2 * MILLION, yardsticks=OVER_TCP, tuning=MANY_NODES),
    Case("empty-32", 1, 32, 0, yardsticks=(), score=EPOCH, epochs=5000),
    Case("empty-256", 1, 256, 0, yardsticks=(), score=EPOCH, epochs=200),
    Case("lone", 8, 4, 500, "--latency --lone", yardsticks=(), score=WAIT, hops=3),
    Case("wait", 8, 4, 10 * MILLION, "--latency", yardsticks=(), score=WAIT),
    Case("replies-1x2", 1, 2, 5_120_000, "--batch 128", yardsticks=(), score=ROUND),
    Case("replies-4x4", 4, 4, 256_000, "--batch 128", yardsticks=(), score=ROUND),
    Case("replies-16x16", 16, 16, 6400, "--batch 128", yardsticks=(), score=ROUND),
    Case("closed-early", 16, 16, MILLION, "--close-early", yardsticks=(), score=EPOCH, epochs=20),
    Case("zipf", 1, 32, 10 * MILLION, "--pattern zipf", tuning=SKEWED),
    Case("count", 1, 32, 10 * MILLION, "--work count"),
    Case("append", 1, 32, 10 * MILLION, "--work append"),
    Case("8-bytes", 1, 32, 40 * MILLION, "--item-bytes 8"),
    Case("32-bytes", 1, 32, 20 * MILLION, "--item-bytes 32"),
    Case("128-bytes", 1, 32, 5 * MILLION, "--item-bytes 128"),
    # These two want more than one machine, or a very large one: see --launcher.
    Case("machines", 8, 16, 10 * MILLION, yardsticks=("tcp",), by_default=False),
    Case("wire", 256, 16, MILLION, yardsticks=(), score=WIRE, by_default=False),
]}
