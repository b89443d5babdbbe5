"""Writes the soak's record, whose format is in ../README.md."""

import os

import numpy as np

import clock

PRIME = 16_777_213  # As in ../delivery.py.
BALANCE_COUNT = 3
MAX_MESSAGE_LENGTH = 200


def as_ranges(numbers):
    """Such as "0-5,7", or "-" for none. The order is kept, so that a wrong one shows."""
    runs = []
    for number in numbers:
        if runs and runs[-1][1] + 1 == number:
            runs[-1][1] = number
        else:
            runs.append([number, number])
    ranges = (f"{first}-{last}" if first < last else str(first) for first, last in runs)
    return ",".join(ranges) or "-"


class Ledger:
    """One process's account of one epoch."""

    def __init__(self, job_size):
        self.accepted = np.zeros(job_size, np.int64)  # By target.
        self.delivered = np.zeros(job_size, np.int64)  # By sender.
        self.last_delivery = None
        self.ended = None
        self.failure = None

    def end(self, failure=None):
        self.ended, self.failure = clock.now(), failure


class Diary:
    def __init__(self, path, processes_per_host):
        self.file = open(path, "ab", buffering=0)
        self.processes_per_host = processes_per_host
        self.has_complained = False  # One wrong item upsets all that follow it in its epoch.
        self.rank = self.hosts = None

    def note(self, *words, when=None):
        text = " ".join(map(str, words)).replace("\n", " ")
        self.file.write(f"{when or clock.now():.4f} {os.getpid()} {text}\n".encode())

    def complain(self, promise, text):
        if not self.has_complained:
            self.note("complaint", promise, text)
        self.has_complained = True

    def expect(self, holds, promise):
        if not holds:
            self.complain("states", f"it is not so that {promise}")

    def note_membership(self, job):
        launch_ranks = [job.launch_rank(rank) for rank in range(job.size)]
        previous = [job.previous_rank(rank) for rank in range(job.size)]
        kept = {old: rank for rank, old in enumerate(previous) if old is not None}
        newcomers = [rank for rank, old in enumerate(previous) if old is None]
        self.rank, self.hosts = job.rank, np.array(launch_ranks) // self.processes_per_host
        self.note("member", job.generation, job.rank,
                  *map(as_ranges, (launch_ranks, kept, newcomers)))
        self.expect(all(job.rank_of_previous(old) == rank for old, rank in kept.items()),
                    "rank_of_previous undoes previous_rank")

    def note_failure(self, failure):
        self.note("failed", failure.reason, as_ranges(failure.lost),
                  str(failure)[:MAX_MESSAGE_LENGTH])

    def note_epochs(self, number, ledgers):
        for lane, ledger in enumerate(ledgers):
            idle_s = f"{ledger.ended - ledger.last_delivery:.4f}" if ledger.last_delivery else "-"
            self.note("epoch", number, lane, "failed" if ledger.failure else "done",
                      ledger.accepted.sum(), ledger.delivered.sum(), idle_s, *self.balances(ledger),
                      when=ledger.ended)
        self.has_complained = False

    def balances(self, ledger):
        size = len(self.hosts)
        peers = np.arange(size)
        terms = (ledger.accepted % PRIME * (1 + self.rank * size + peers)
                 - ledger.delivered % PRIME * (1 + peers * size + self.rank))
        for _ in range(BALANCE_COUNT):
            terms %= PRIME
            yield terms.sum() % PRIME
            terms *= self.hosts
