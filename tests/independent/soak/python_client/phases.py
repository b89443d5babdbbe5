"""The kinds of phase. Each runs its epochs to their end, or leaves them to a failure."""

import concurrent.futures
import functools
import os
import random
import signal
import sys
import time

import numpy as np
import relay

import clock
from counters import Counters
from diary import Ledger
from epoch import Epoch
from items import DTYPES

LONGEST_FLOOD_S = 2
STRAGGLE_S = 0.4  # Longer than hosts' clocks differ, so that an early `done` shows on any host.
# By round, as in ../client/planted.cpp: how many items are booked, and which are pushed.
FLAWS = {1: (2, [0]), 2: (1, [0, 0]), 3: (2, [1, 0]), 4: (2, [0, 9999])}
PLANTED_COUNTER_ROUND = 6


class Round:
    """One process's means in one generation, and the round that it has reached."""

    def __init__(self, job, diary, seed):
        self.job, self.diary, self.seed = job, diary, seed
        self.number, self.ledgers = 0, []
        self.random = self.make_random()
        # The first is wide enough to tell an altered item from an early one.
        self.dtypes = [self.random.choice(DTYPES[1:]), self.random.choice(DTYPES)]
        self.conveyors = [relay.Conveyor(job, self.dtypes[0]),
                          relay.Conveyor(job, self.dtypes[1], hops=self.random.choice((2, 3)))]

    def make_random(self):
        """The same in every process. All that they must agree on is drawn from it."""
        return random.Random(f"{self.seed} {self.job.generation} {self.number}")

    @functools.cached_property
    def counters(self):
        return Counters(self.job, self.random)

    def begin(self):
        self.number, self.ledgers = self.number + 1, []
        self.random = self.make_random()

    def open_ledger(self):
        self.ledgers.append(Ledger(self.job.size))
        return self.ledgers[-1]

    def end(self):
        """Writes down the round. Returns the failure of one of its epochs, if any."""
        self.diary.note_epochs(self.number, self.ledgers)
        return next((ledger.failure for ledger in self.ledgers if ledger.failure), None)

    def draw_epoch(self, hot_shares=(0, 0, 0.3, 1)):
        return Epoch(self, self.random.randrange(2), self.random.choice(hot_shares))

    def draw_end_of_flood(self):
        """Each process floods for a time of its own."""
        return clock.now() + random.uniform(0, LONGEST_FLOOD_S)

    def single_out(self):
        """Rank 0 as often as all others together. Returns whether this is the one."""
        return self.job.rank == self.random.choice((0, self.random.randrange(self.job.size)))


def own_loop(round_):
    round_.draw_epoch().begin().finish()


def stream(round_):
    round_.draw_epoch().stream()


def exchange(round_):
    round_.draw_epoch([0]).exchange()


def exchange_on_a_new_conveyor(round_):
    Epoch(round_, 0, conveyor=relay.Conveyor(round_.job, round_.dtypes[0])).exchange()


def flood(round_):
    epoch = round_.draw_epoch([0, 0, 0.3])
    epoch.flood_until = round_.draw_end_of_flood()
    if round_.random.random() < 0.5:
        epoch.stream()
    else:
        epoch.begin().finish()


def chain(round_):
    epoch = round_.draw_epoch([0])
    epoch.owed = int(round_.single_out())
    epoch.reserve = round_.random.randint(1, 100)
    epoch.begin(until_quiet=True).finish()


def greetings(round_):
    """P8: each sends a lone item to another, and nobody closes until it has its own."""
    job, stride = round_.job, round_.random.randrange(round_.job.size)
    epoch = round_.draw_epoch([0]).begin()
    epoch.owed = 0
    while epoch.is_working and not epoch.push(np.array([(job.rank + stride) % job.size])):
        epoch.turn(may_close=False)
    while epoch.is_working:
        epoch.turn(may_close=bool(epoch.items.pulled.any()))


def two_conveyors(round_):
    """P7: the first must finish even while some processes neglect the second."""
    first, second = Epoch(round_, 0, 0.3).begin(), Epoch(round_, 1).begin()
    neglects = random.random() < 0.25
    while first.is_working:
        first.turn()
        if not neglects:
            second.turn()
    second.finish()


def two_threads(round_):
    first, second = Epoch(round_, 0), Epoch(round_, 1).begin()
    with concurrent.futures.ThreadPoolExecutor() as threads:
        streaming = threads.submit(first.stream)
        second.finish()
        streaming.result()


def straggler(round_):
    """P3: a stream may end only once every process has been through its body for every item."""
    naps = [STRAGGLE_S] * 2 * round_.single_out()
    round_.draw_epoch([0]).stream(lambda: naps and time.sleep(naps.pop()))


def counters(round_):
    until = round_.draw_end_of_flood() if round_.random.random() < 0.3 else 0
    nap_s = STRAGGLE_S * round_.single_out() * (round_.random.random() < 0.3)
    round_.counters.run_phase(round_, until, lambda: time.sleep(nap_s))


def death_at_done(round_):
    """P6: one process dies the moment it hears `done`, which it may be the first to know."""
    stream(round_)
    if round_.single_out() and not round_.ledgers[0].failure:
        round_.end()
        round_.diary.note("dying")
        os.kill(os.getpid(), signal.SIGKILL)


def script_ends(round_):
    """One process leaves in good order, and the next epoch must name it."""
    exchange(round_)
    if round_.single_out() and not round_.ledgers[0].failure:
        round_.end()
        round_.diary.note("leaving")
        sys.exit()


def abort_job(round_):
    round_.diary.note("provoking", "aborted")
    epoch = round_.draw_epoch().begin()
    epoch.turn(may_close=False)
    if round_.single_out():
        round_.job.abort("on purpose")
    while epoch.is_working:
        epoch.turn(may_close=False)


def give_up(round_):
    """One process catches an exception out of a stream that it would never have closed."""
    round_.diary.note("provoking", "misuse")
    epoch = round_.draw_epoch([0])
    if not round_.single_out():
        return epoch.stream()
    epoch.flood_until = float("inf")
    try:
        epoch.stream(body=lambda: 1 / 0)
    except ZeroDivisionError:
        while round_.job.failure is None:
            time.sleep(0.01)
        epoch.ledger.end(round_.job.failure)


WEIGHTS = {own_loop: 30, stream: 30, exchange: 20, exchange_on_a_new_conveyor: 4, flood: 24,
           chain: 12, greetings: 10, two_conveyors: 14, two_threads: 8, straggler: 8, counters: 30,
           death_at_done: 1, script_ends: 1, abort_job: 1, give_up: 1}


def run_drawn_phase(round_):
    [phase] = round_.random.choices(list(WEIGHTS), WEIGHTS.values())
    phase(round_)


def vote(round_, is_time_up):
    """Clocks differ, so rank 0 decides, by sending an item to all. Returns what was heard."""
    epoch = Epoch(round_, 0).begin()
    epoch.owed = 0
    voters = np.arange(round_.job.size if round_.job.rank == 0 and is_time_up else 0)
    while epoch.is_working and len(voters):
        voters = voters[epoch.push(voters):]
        epoch.turn(may_close=False)
    epoch.finish()
    return epoch.items.pulled.any()


def run_planted_phase(round_):
    """In a job's first rounds, acts as a faulty library would. Returns whether it ran a phase."""
    if round_.job.generation > 0 or round_.number not in (*FLAWS, PLANTED_COUNTER_ROUND):
        return False
    if round_.number == PLANTED_COUNTER_ROUND:
        array = round_.counters.tallies[0].container
        round_.counters.run_phase(round_, 0, lambda: round_.job.rank == 0 and array.add([1]))
        return True
    epoch = Epoch(round_, 0).begin()
    epoch.owed = 0
    if round_.job.rank == 0:
        target = round_.job.size - 1
        epoch.ledger.accepted[target], positions = FLAWS[round_.number]
        items = epoch.items.at(target, np.array(positions))
        while epoch.is_working and len(items):
            items = items[epoch.conveyor.push(target, items):]
            epoch.turn(may_close=False)
    epoch.finish()
    return True
