"""A process that runs out of descriptors or shared memory says so, and the others are told.
Nothing hangs, aborts or crashes."""

import itertools
import os
import resource
import signal
import unittest

import attacks
from programs import launcher
from victims import VictimTest, limited, listeners_of

RANKS = 6
NODES = 2
# With fewer, no program can load its libraries.
FEWEST_DESCRIPTORS = 4
# How many descriptors a process needs at its peak depends on timing, so one success ends nothing.
SUCCESSES_IN_A_ROW = 5


class Shortage(VictimTest):
    def start_job(self, command):
        return self.start(command, RELAY_TIMEOUT_S="5")

    def assert_ends_clearly(self, job, advice, short_rank=None):
        """Returns whether the job had enough."""
        if job.finish() == [0] and len(job.details("finished")) == RANKS:
            return True
        story = job.story()
        self.assertNotIn("died of signal", story)
        self.assertGreaterEqual(job.launchers[0].returncode, 0, story)
        self.assertIn(advice, story)
        if short_rank is None:
            return False
        last_words = {event.rank: event for event in job.events}
        self.assertIn(advice, last_words[short_rank].detail, story)
        for rank in range(RANKS):
            self.assertIn(last_words[rank].kind, ("error", "failed", "finished"), story)
        for rank, failure in job.details("failed").items():
            if rank != short_rank:
                self.assertIn(failure.split()[0], ("[]", f"[{short_rank},]"), story)
        return False

    def sweep(self, limits, run_with_limit):
        successes = 0
        for count, limit in enumerate(limits, 1):
            try:
                successes = successes + 1 if run_with_limit(limit) else 0
            except AssertionError as error:
                raise AssertionError(f"with a limit of {limit}: {error}") from None
            if successes == SUCCESSES_IN_A_ROW:
                self.assertGreater(count, successes, "nothing ever ran out")
                return
        self.fail("no limit was enough")


class Descriptors(Shortage):
    limits = range(FEWEST_DESCRIPTORS, 200)

    def sweep_in(self, rank):
        self.stop_file.touch()
        self.sweep(self.limits, lambda limit: self.assert_ends_clearly(
            self.start_job(
                launcher(RANKS, NODES) + limited("-n", limit, rank) + self.victim("epochs")),
            "ulimit -n", rank))

    def test_first_rank(self):
        self.sweep_in(0)

    def test_middle_rank(self):
        self.sweep_in(3)

    def test_last_rank(self):
        self.sweep_in(RANKS - 1)

    def test_every_rank(self):
        self.sweep_in(None)

    def test_launcher(self):
        self.stop_file.touch()
        self.sweep(self.limits, lambda limit: self.assert_ends_clearly(
            self.start_job(limited("-n", limit) + launcher(RANKS, NODES) + self.victim("epochs")),
            "ulimit -n"))

    def test_during_regroups(self):
        def regroup_with(limit):
            self.stop_file.unlink(missing_ok=True)
            job = self.start_job(
                launcher(RANKS, NODES) + limited("-n", limit, 1) + self.victim("regroups"))
            job.wait_until(lambda: job.details("error") or job.details("failed") or
                           sum(event.kind == "verified" for event in job.events) > RANKS)
            self.stop_file.touch()
            return self.assert_ends_clearly(job, "ulimit -n", 1)

        self.sweep(self.limits, regroup_with)

    def test_after_a_regroup(self):
        """Such a process is dropped, and the others hear only what it lacked."""
        def lower_to(limit):
            self.stop_file.unlink(missing_ok=True)
            job = self.start_job(launcher(RANKS, NODES) + self.victim("regroups"))
            for _ in range(2):
                job.wait_for("verified", RANKS, since=len(job.events))
            resource.prlimit(job.pids(RANKS)[1], resource.RLIMIT_NOFILE, (limit, limit))
            since = len(job.events)
            job.wait_until(lambda: job.details("error") or job.details("failed") or
                           len(job.events) > since + 3 * RANKS)
            self.stop_file.touch()
            return self.assert_ends_clearly(job, "ulimit -n", 1)

        self.sweep(self.limits, lower_to)

    def start_hoarding(self):
        job = self.start_job(launcher(RANKS, NODES) + limited("-n", 200) + self.victim("hoard"))
        job.wait_for("hoarding", 1)
        return job

    def test_a_stranger_when_there_are_none(self):
        job = self.start_hoarding()
        for address in listeners_of([job.pids(RANKS)[0]], 2):
            self.addCleanup(attacks.call(address).close)
        for _ in range(100):
            job.wait_for("verified", RANKS, since=len(job.events))
        self.assert_ends_well(job, RANKS)

    def test_a_loss_when_there_are_none(self):
        job = self.start_hoarding()
        os.kill(job.pids(RANKS)[1], signal.SIGKILL)
        for failure in job.wait_for("failed", RANKS - 1).values():
            self.assertEqual(failure.split()[0], "[1,]", job.story())
        self.stop_file.touch()
        job.finish()
        self.assertEqual(job.story().count("died of signal"), 1, job.story())

    def test_a_replacement_when_the_launcher_has_too_few(self):
        """It has room for the replacement's call, and none for the memory that comes with it."""
        job = self.start([*launcher(RANKS, NODES), "--restart", *limited("-Sn", 1000),
                          *self.victim("epochs")], RELAY_REPLACEMENT_WAIT_S="2")
        dead, agent = job.pids(RANKS)[1], job.launchers[0].pid
        numbers = set(map(int, os.listdir(f"/proc/{agent}/fd")))
        _, most = resource.prlimit(agent, resource.RLIMIT_NOFILE)
        first_free = min(set(range(len(numbers) + 1)) - numbers)
        resource.prlimit(agent, resource.RLIMIT_NOFILE, (first_free, most))
        os.kill(dead, signal.SIGKILL)
        job.wait_for("failed", RANKS - 1)
        job.wait_for("verified", RANKS - 1, since=len(job.events))
        self.stop_file.touch()
        self.assertEqual(job.finish(), [0], job.story())


class SharedMemory(Shortage):
    """The limit on file sizes, in KiB, is the one that shared memory without a name obeys."""

    def sweep_in(self, rank):
        self.stop_file.touch()
        limits = itertools.chain([0], (2**power for power in range(20)))
        self.sweep(limits, lambda limit: self.assert_ends_clearly(
            self.start_job(
                launcher(RANKS, NODES) + limited("-f", limit, rank) + self.victim("epochs")),
            "bytes of shared memory", rank))

    def test_one_rank(self):
        self.sweep_in(1)

    def test_every_rank(self):
        self.sweep_in(None)


if __name__ == "__main__":
    unittest.main()
