"""One process's traffic in one epoch, by each of the three ways to run a conveyor."""

import numpy as np
import relay

import clock
from items import Items, mix

BATCH_BYTES = 200_000


class Epoch:
    def __init__(self, round_, lane, hot_share=0.0, conveyor=None):
        self.job, self.diary = round_.job, round_.diary
        self.conveyor = conveyor or round_.conveyors[lane]
        self.ledger = round_.open_ledger()
        key, dtype = round_.random.getrandbits(63), round_.dtypes[lane]
        self.items = Items(key, dtype, self.job, self.diary, f"round {round_.number}")
        self.random = np.random.default_rng([key, self.job.rank])
        self.hot_rank, self.hot_share = round_.random.randrange(self.job.size), hot_share
        self.batch_items = BATCH_BYTES // (dtype.itemsize + 32)
        # What one target must take does not grow with the job.
        budget = (40_000_000 // self.job.size if hot_share else 2_000_000) // (dtype.itemsize + 32)
        self.most_items = round_.random.choice((0, 3, 30, budget // 10, budget))
        self.owed = int(self.random.integers(self.most_items + 1))
        self.flood_until = 0
        self.reserve = 0  # Pushes that deliveries may still cause.
        self.until_quiet = False
        self.before = self.conveyor.statistics()

    @property
    def is_working(self):
        return self.ledger.ended is None

    @property
    def has_more(self):
        return self.owed > 0 or clock.now() < self.flood_until

    def draw_batch(self):
        """Returns its targets in two forms: as an array, and as they are passed."""
        most = self.batch_items if clock.now() < self.flood_until else self.owed
        count = self.random.integers(min(most, self.batch_items)) + 1 if most else 0
        targets = self.random.integers(self.job.size, size=count)
        targets[self.random.random(count) < self.hot_share] = self.hot_rank
        if count and self.random.random() < 0.1:
            targets[:] = targets[0]
            return targets, int(targets[0])
        return targets, targets.astype(self.random.choice(("int32", "int64", "uint64")))

    def book(self, targets):
        self.ledger.accepted += self.items.count(targets)
        self.owed = max(0, self.owed - len(targets))

    def deliver(self):
        if (self.ledger.delivered != self.items.pulled).any():
            self.ledger.delivered[:] = self.items.pulled
            self.ledger.last_delivery = clock.now()

    def begin(self, until_quiet=False):
        self.until_quiet = until_quiet
        self.conveyor.begin(until_quiet=until_quiet)
        return self

    def push(self, targets, passed=None):
        items = self.items.next_for(targets, self.ledger.accepted)
        count = self.conveyor.push(targets if passed is None else passed, items)
        self.book(targets[:count])
        return count

    def turn(self, may_close=True):
        """What is refused "need not be tried again", so the next batch goes elsewhere."""
        if not self.is_working:
            return
        if self.has_more:
            self.push(*self.draw_batch())
        most = int(self.random.integers(1, 2000)) if self.random.random() < 0.2 else None
        items, senders = self.conveyor.pull(most)
        self.diary.expect(len(items) <= (most or len(items)), "pull keeps to max_items")
        self.items.receive(items, senders)
        caused = min(self.reserve, 2 * len(items))
        self.reserve, self.owed = self.reserve - caused, self.owed + caused
        self.advance(may_close and not self.has_more)

    def advance(self, is_closed):
        self.deliver()
        try:
            if not self.conveyor.advance(is_closed):
                self.end()
                self.diary.expect(is_closed, "an open epoch is never done")
            elif self.random.random() < 0.02:
                self.misuse(is_closed)
        except relay.JobFailed as failure:
            self.end(failure)

    def finish(self):
        while self.is_working:
            self.turn()

    def stream(self, body=lambda: None):
        def batches():
            while self.has_more:
                targets, passed = self.draw_batch()
                items = self.items.next_for(targets, self.ledger.accepted)
                self.book(targets)
                yield passed, items
        try:
            with self.conveyor.stream(batches()) as arrivals:
                for items, senders in arrivals:
                    self.items.receive(items, senders)
                    body()
                    self.deliver()
        except relay.JobFailed as failure:
            return self.end(failure)
        self.end()

    def exchange(self):
        """A failed one returns nothing. So each pair's count follows from the key: if the
        statistics say that all was pulled, as it must be if anyone is done, that can be booked."""
        ranks = np.arange(self.job.size)
        bound = np.uint64(self.most_items // self.job.size + 2)
        sent, due = ((mix(self.items.key, pairs) % bound).astype(np.int64)
                     for pairs in (self.job.rank * self.job.size + ranks,
                                   ranks * self.job.size + self.job.rank))
        targets = self.random.permutation(np.repeat(ranks, sent))
        items = self.items.next_for(targets, self.ledger.accepted)
        self.book(targets)
        self.ledger.last_delivery = clock.now()
        try:
            self.items.receive(*self.conveyor.exchange(targets, items))
        except relay.JobFailed as failure:
            if self.conveyor.statistics().pulled - self.before.pulled == due.sum():
                self.ledger.delivered[:] = due
            return self.end(failure)
        self.ledger.delivered[:] = self.items.pulled
        self.end()

    def misuse(self, is_closed):
        """Each of these must be rejected, and do the epoch no harm."""
        item = self.items.at(0, np.zeros(1))
        calls = {"a negative target": lambda: self.conveyor.push(-1, item),
                 "a target beyond the job": lambda: self.conveyor.push([self.job.size], item),
                 "a begin within an epoch": self.conveyor.begin}
        if is_closed and not self.until_quiet:
            calls["a push after the close"] = lambda: self.conveyor.push(0, item)
        for what, call in calls.items():
            try:
                call()
            except relay.MisuseError:
                continue
            self.diary.expect(False, f"{what} is misuse")

    def end(self, failure=None):
        self.ledger.end(failure)
        after = self.conveyor.statistics()
        self.diary.expect(len(self.conveyor.pull().items) == 0, "nothing arrives after the end")
        self.diary.expect(after.epochs_done - self.before.epochs_done == (failure is None),
                          "epochs are counted")
        self.diary.expect(failure or after.pulled - self.before.pulled == self.items.pulled.sum(),
                          "pulls are counted")
