"""Times every call of Python's containers, under the names that relay-containers gives them.

    relay run -n 6 python3 calls.py --items 1000 --rounds 51
"""

import argparse
import time
from typing import Any, Callable

import numpy as np

import relay


class Trial:
    """As that of trial.hpp."""

    def __init__(self, items: int, rounds: int) -> None:
        self.job = relay.Job.join()
        self.all = relay.Collectives(self.job)
        self.rounds = range(1, rounds + 1)
        self.total = items * self.job.size
        self.key_limit = self.total // 3 + 1
        self.keys = np.random.default_rng().integers(self.key_limit, size=items, dtype=np.uint64)
        self.samples: dict[str, list[float]] = {}

    def time(self, call: str, *steps: Callable[[], Any], units: int = 0) -> Any:
        """Returns what the last step does."""
        self.all.barrier()
        start = time.perf_counter_ns()
        for step in steps:
            result = step()
        longest = self.all.all_reduce(time.perf_counter_ns() - start, "max")
        self.samples.setdefault(call, []).append(longest / (units or len(self.keys)))
        return result

    def check(self, own: Any, expected: int) -> None:
        found = self.all.all_reduce(int(own))
        if found != expected:
            raise RuntimeError(f"got {found} in place of {expected}")

    def time_gather(self, kind: str, gather: relay.Gather, amounts: np.ndarray, times: int) -> None:
        self.time(f"{kind} ask", lambda: gather.ask(self.keys), gather.source.updates.finish)
        form = "flat" if "lists" in kind else "optional"
        answers = self.time(f"{kind} take_{form}_answers", gather.take_answers)
        found = len(answers.elements) if "lists" in kind else answers.values.sum()
        self.check(found, self.all.all_reduce(int(amounts @ amounts)) // times)


def time_arrays(trial: Trial, updates: relay.Updates) -> None:
    counts = relay.Array(updates, trial.key_limit)
    maxima = relay.Array(updates, trial.key_limit, np.uint64, operation="max")
    gather = relay.Gather(updates, counts)
    for times in trial.rounds:
        trial.time("array add", lambda: counts.add(trial.keys), updates.finish)
        trial.check(trial.time("array walk", lambda: counts.local.sum()), times * trial.total)
        trial.time_gather("array", gather, counts.local, times)
        trial.time("array owner", lambda: counts.owners(trial.keys))
        trial.time("array max", lambda: maxima.update(trial.keys, 1), updates.finish)
        trial.check(maxima.local.sum() + (counts.local == 0).sum(), trial.key_limit)


def time_maps(trial: Trial, updates: relay.Updates) -> None:
    counts = relay.HashMap(updates)
    wide = relay.HashMap(updates, operation="max", key_bits=128)
    members = relay.HashMap(updates, np.int32, operation="assign", is_erasable=True)
    gather = relay.Gather(updates, counts)
    wide_keys = np.stack([trial.keys, trial.keys], axis=1)
    for _ in trial.rounds:
        for call in ("map add, new keys", "map add, known keys"):
            trial.time(call, lambda: counts.add(trial.keys), updates.finish)
        entries = trial.time("map walk", counts.local_entries)
        trial.check(entries.values.sum(), 2 * trial.total)
        distinct = trial.all.all_reduce(len(entries.keys))
        trial.time_gather("map", gather, entries.values, 2)
        trial.time("map owner", lambda: counts.owners(trial.keys))
        own = np.sort(entries.keys)
        trial.check(trial.time("map erase, local", lambda: counts.erase_local(own)), distinct)
        trial.time("map clear", counts.clear_local)
        trial.time("map reserve", lambda: counts.reserve(distinct))
        counts.clear_local()

        trial.time("map max, 128-bit keys", lambda: wide.update(wide_keys, 1), updates.finish)
        trial.check(wide.local_entries().values.sum(), distinct)
        wide.clear_local()

        trial.time("set insert", lambda: members.update(trial.keys, 1), updates.finish)
        trial.check(len(members.local_entries().keys), distinct)
        trial.time("set erase", lambda: members.erase(trial.keys), updates.finish)
        trial.check(len(members.local_entries().keys), 0)
        members.clear_local()


def time_lists(trial: Trial, kind: str, lists: Any) -> None:
    gather = relay.Gather(lists.updates, lists)
    for times in trial.rounds:
        trial.time(f"{kind} append", lambda: lists.append(trial.keys, trial.keys),
                   lists.updates.finish)
        for _ in trial.rounds if times == 1 else ():
            entries = trial.time(f"{kind} walk", lists.local_entries)
            trial.time_gather(kind, gather, np.diff(entries.offsets), times)
    trial.check(len(lists.local_entries().elements), len(trial.rounds) * trial.total)


def time_steps(trial: Trial, updates: relay.Updates) -> None:
    def use_an_array() -> None:
        # A container lives as long as its Updates.
        brief = relay.Updates(trial.job)
        relay.Array(brief, trial.job.size).add(np.arange(trial.job.size))
        brief.finish()

    relay.Array(updates, trial.job.size)
    steps: dict[str, Callable[[], Any]] = {
        "array made, used and destroyed": use_an_array,
        "progress": updates.begin_and_serve,
        "finish": updates.finish,
        "barrier": trial.all.barrier,
        "broadcast": lambda: trial.all.broadcast(1),
        "all_reduce": lambda: trial.all.all_reduce(1),
        "prefix_sum": lambda: trial.all.prefix_sum(1),
        "all_gather": lambda: trial.all.all_gather(1)}
    for call, step in steps.items():
        for _ in range(3):
            trial.time(f"one {call}", *[step] * 50, units=50)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=6_000_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=1)
    options = parser.parse_args()

    trial = Trial(options.items, options.rounds)
    job = trial.job
    for _ in range(options.runs):
        time_arrays(trial, relay.Updates(job))
        time_maps(trial, relay.Updates(job))
        time_lists(trial, "lists", relay.Lists(relay.Updates(job), trial.key_limit, np.uint64))
        time_lists(trial, "keyed lists", relay.KeyedLists(relay.Updates(job), np.uint64))
        time_steps(trial, relay.Updates(job))
    for call, times in trial.samples.items() if job.rank == 0 else ():
        print(f"{call:<36}\t{np.median(times):10.2f}\t{max(times):10.2f}")


if __name__ == "__main__":
    main()
