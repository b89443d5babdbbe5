"""The collectives give serial answers, and fail as an epoch does."""

import os
import signal
import unittest

import numpy as np
import relay
from harness import run, run_cleanly

raises = unittest.TestCase().assertRaisesRegex


class Collectives(unittest.TestCase):
    def test_agree_with_serial_answers(self):
        def program():
            job = relay.Job.join()
            rank, team = job.rank, relay.Collectives(job)
            with raises(TypeError, "64 bits"):
                team.all_reduce(2**70)
            with raises(TypeError, "dict"):
                team.broadcast({})
            with raises(TypeError, "bytes"):
                team.broadcast(b"a\0")
            with raises(ValueError, "mean"):
                team.all_reduce(1, "mean")
            with raises(relay.MisuseError, "root"):
                team.broadcast(1, root=4)
            team.barrier()
            records = np.array([(rank, 0.5)] * rank, [("key", "u8"), ("share", "f4")])
            return [team.all_reduce(rank), team.all_reduce(rank / 2, "max"),
                    team.all_reduce(2**63 + rank, "min"),
                    team.all_reduce(np.full((1, 2), 200, np.uint8)).tolist(),
                    team.prefix_sum(rank + 1),
                    team.broadcast("two\n" if rank == 2 else None, root=2),
                    [part["key"].tolist() for part in team.all_gather(records)]]

        self.assertEqual(run_cleanly(program), [
            [6, 1.5, 2**63, [[800, 800]], below, "two\n", [[], [1], [2, 2], [3, 3, 3]]]
            for below in (0, 1, 3, 6)])

    def test_a_loss_fails_them_and_the_survivors_go_on(self):
        def program():
            job = relay.Job.join()
            team = relay.Collectives(job)
            team.barrier()
            if job.rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            with raises(relay.JobFailed, "rank 1") as caught:
                team.all_reduce(1)
            return list(caught.exception.lost), relay.Collectives(job.regroup()).all_reduce(1)

        self.assertEqual(run(program).results, {rank: [[1], 3] for rank in (0, 2, 3)})


if __name__ == "__main__":
    unittest.main()
