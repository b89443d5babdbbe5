"""Whichever thread or descriptor a script is refused, that costs the job only its process."""

import concurrent.futures
import itertools
import unittest

from harness import run
from programs import program

# The function below runs from its source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def count(kind, nth, lasts):
    """Rank 1 is refused from the first commit on. Rank 2 dies in the second phase."""
    import ctypes
    refuser = ctypes.CDLL(None)
    refuser.has_refused.restype = ctypes.c_bool
    checkpoints = relay.Checkpoints()

    def make(number, add):
        add([0], number)

    def attempt(job):
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates)
        for number in state.phases(2):
            if (job.generation, launch_rank, number) == (0, 1, 1):
                refuser.refuse(kind.encode(), ctypes.c_long(nth), lasts)
            if (job.generation, launch_rank, number) == (0, 2, 1):
                signal.raise_signal(signal.SIGKILL)
            total.add([0], 100 * (job.rank == 0))
        state.run_resumable(total, 5, make, phase=2)
        return relay.Collectives(job).all_reduce(int(total.local.sum())), job.size

    result = relay.Job.join().run_with_recovery(attempt)
    refuser.refuse(b"", ctypes.c_long(0), False)
    return [*result, refuser.has_refused()]


class Refusals(unittest.TestCase):
    def is_refused(self, kind, nth):
        """Returns whether the job came as far as that one."""
        outcome = run(count, kind, nth, nth % 2 == 0, processes=3, nodes=3,
                      flags=["--restart", "env", "LD_PRELOAD=" + program("librefuser.so")])
        self.assertEqual(outcome.status, 0, (nth, outcome))
        self.assertEqual({result[0] for result in outcome.results.values()}, {210}, (nth, outcome))
        self.assertIn(0, outcome.results, (nth, outcome))
        return "rank 1" in outcome.stderr or outcome.results[1][2]

    def sweep(self, kind):
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            for first in itertools.count(1, 4):
                if not any([*pool.map(self.is_refused, [kind] * 4, range(first, first + 4))]):
                    return self.assertGreater(first, 4)

    def test_each_thread(self):
        self.sweep("thread")

    def test_each_descriptor(self):
        self.sweep("descriptor")

    def test_a_script_that_is_refused_a_thread_is_replaced(self):
        def starve():
            import ctypes
            checkpoints = relay.Checkpoints()

            def attempt(job):
                updates = relay.Updates(job)
                for number in relay.State(checkpoints, updates).phases(2):
                    if (job.generation, job.rank, number) == (0, 1, 1):
                        ctypes.CDLL(None).refuse(b"thread", ctypes.c_long(1), True)
                return job.size

            return relay.Job.join().run_with_recovery(attempt, replacement_wait=60)

        outcome = run(starve,
                      flags=["--restart", "env", "LD_PRELOAD=" + program("librefuser.so")])
        self.assertEqual(outcome.results, dict.fromkeys(range(4), 4))
        self.assertIn("lacks threads", outcome.stderr)


if __name__ == "__main__":
    unittest.main()
