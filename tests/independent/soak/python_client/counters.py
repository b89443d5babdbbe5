"""Arrays and hash maps. A key says who adds to it, so its owner can keep a ledger by sender.

Each sender has several slots at each owner, and an amount counts for more in a higher slot, so one
that lands on the wrong key upsets the balance too.
"""

import numpy as np
import relay

import clock

SLOTS = 5
BATCH_ITEMS = 4000
# Sums stay exact in all of these, for as long as a generation can last.
DTYPES = (np.int32, np.int64, np.uint64, np.float64)
# Set in every key of a hash map, which must not lose its top bit.
MARK = np.uint64(1 << 63)


class Tally:
    """A container, of which a subclass says how codes (slot x job size + sender) become keys."""

    def __init__(self, job, container):
        self.job, self.container = job, container
        self.settled = np.zeros(job.size, np.int64)  # By sender, as of the last finish().

    def add_batch(self, ledger, random, hot_share):
        spreads = random.integers(self.job.size, size=random.integers(BATCH_ITEMS))
        spreads[random.random(len(spreads)) < hot_share] = 0
        slots = random.integers(SLOTS, size=len(spreads))
        keys = self.keys(slots * self.job.size + self.job.rank, spreads)
        amounts = 1 if random.random() < 0.5 else random.integers(4, size=len(keys), dtype=np.uint8)
        ledger.accepted += self.total_by(self.container.owners(keys), amounts * (slots + 1))
        self.container.add(keys, amounts)

    def totals(self):
        codes, values = self.read()
        slots, senders = np.divmod(codes, self.job.size)
        return self.total_by(senders, values * (slots + 1))

    def total_by(self, ranks, amounts):
        return np.bincount(ranks, amounts, self.job.size).astype(np.int64)

    def settle(self, ledger):
        totals = self.totals()
        ledger.delivered[:] = totals - self.settled
        self.settled = totals


class ArrayTally(Tally):
    def __init__(self, job, updates, dtype):
        super().__init__(job, relay.Array(updates, SLOTS * job.size**2, dtype))

    def keys(self, codes, spreads):
        return codes * self.job.size + spreads

    def read(self):
        return self.container.local_indices.astype(np.int64) // self.job.size, self.container.local


class HashMapTally(Tally):
    def __init__(self, job, updates, dtype):
        super().__init__(job, relay.HashMap(updates, dtype))

    def keys(self, codes, spreads):
        return (spreads << 32 | codes).astype(np.uint64) | MARK

    def read(self):
        keys, values = self.container.local_entries()
        is_mine = (keys >= MARK) & (self.container.owners(keys) == self.job.rank)
        return keys[is_mine].astype(np.uint32).astype(np.int64), values[is_mine]


class Counters:
    def __init__(self, job, random):
        self.updates = relay.Updates(job)
        self.tallies = [kind(job, self.updates, random.choice(DTYPES))
                        for kind in (ArrayTally, HashMapTally)]

    def run_phase(self, round_, until, before_finish=lambda: None):
        """Adds one batch to each, and then more until that time."""
        if any((tally.totals() != tally.settled).any() for tally in self.tallies):
            round_.diary.complain("updates", f"round {round_.number}: a part changed meanwhile")
        ledgers = [round_.open_ledger() for _ in self.tallies]
        random = np.random.default_rng([round_.random.getrandbits(63), round_.job.rank])
        hot_share = round_.random.choice((0, 0.3))
        failure = last_call = None
        try:
            while last_call is None or last_call < until:
                for index in random.permutation(len(ledgers)):
                    self.tallies[index].add_batch(ledgers[index], random, hot_share)
                if random.random() < 0.1:
                    self.updates.serve()
                last_call = clock.now()
            before_finish()
            last_call = clock.now()
            self.updates.finish()
        except relay.JobFailed as error:
            failure = error
        for ledger in ledgers:
            ledger.end(failure)
            ledger.last_delivery = last_call  # Nobody may be done before all have called finish().
        for tally, ledger in zip(self.tallies, ledgers):
            tally.settle(ledger)
