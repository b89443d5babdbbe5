"""A restore leaves the survivors the keys that they last had."""

import unittest

from harness import run

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def lose_twice_after_one_commit(victims):
    """Returns how many of its keys this process has lost in each restore."""
    checkpoints = relay.Checkpoints(copies=1, directory=folder / "saved")
    owned = []

    def attempt(job):
        updates = relay.Updates(job)
        counts = relay.HashMap(updates)
        for _ in relay.State(checkpoints, updates).phases(1):
            counts.add(np.arange(10_000))
        owned.append(set(counts.local_entries().keys.tolist()))
        announce(f"restored {job.generation} {job.rank}")
        if launch_rank in victims[job.generation]:
            for rank in range(job.size):
                wait_for(f"restored {job.generation} {rank}")
            os.kill(os.getpid(), signal.SIGKILL)
        relay.Collectives(job).barrier()

    relay.Job.join().run_with_recovery(attempt)
    return [len(before - after) for before, after in zip(owned, owned[1:])]


class Owners(unittest.TestCase):
    def test_also_when_a_second_loss_takes_more_than_the_copies(self):
        victims = [[5], [2, 3, 4], [], [], []]
        outcome = run(lose_twice_after_one_commit, victims, processes=6, nodes=6)
        self.assertEqual(outcome.results, {0: [0, 0], 1: [0, 0]})


if __name__ == "__main__":
    unittest.main()
