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

    def test_members_of_lists_come_back_exactly_or_are_refused(self):
        def program():
            team, key = relay.Collectives(relay.Job.join()), 2**63 + 1
            for rows in ([[key, 1]], [(np.uint64(key), np.int64(1))], [[np.array(key), np.True_]]):
                assert team.broadcast(rows).tolist() == [[key, 1]]
                assert team.all_gather(rows)[1].tolist() == [[key, 1]]
                assert team.all_reduce(rows, "max").tolist() == [[key, 1]]
            assert team.broadcast([np.array([key]), np.array([1])]).tolist() == [[key], [1]]
            assert team.broadcast(range(key - 2, key + 1)).tolist() == [key - 2, key - 1, key]
            assert team.broadcast([np.uint64(2**53 + 1), -1]).tolist() == [2**53 + 1, -1]
            assert team.broadcast((2**63, 0.1)).tolist() == [2**63, 0.1]
            assert team.broadcast([["a", "bc"]]).tolist() == [["a", "bc"]]
            moment = np.datetime64("2020-01-01T00:00:00.000000001")
            assert repr(team.broadcast(moment)) == repr(moment)
            day, end, never = map(np.datetime64, ("2020-01-02", "9999-12-31", "NaT"))
            times = [[moment, day], np.array([day, never])]
            assert repr(team.broadcast(times)) == repr(np.array(times))
            for times in ([moment, end], [[moment], np.array([end])], [[moment, end]],
                          [np.timedelta64(1, "ns"), np.timedelta64(10**6, "D")],
                          [np.timedelta64(1, "s"), 5]):
                raises(ValueError, "does not fit", team.all_gather, times)
            fine, near, far = (np.array([(time, np.nan)], [("at", time.dtype), ("x", "f4")])[0]
                               for time in (moment, day, end))
            assert repr(team.broadcast([fine, near])) == repr(np.array([fine, near]))
            raises(ValueError, "does not fit", team.broadcast, [fine, far])
            unknown = np.array([(never, np.nan)], [("at", "M8"), ("x", "f4")])[0]
            assert repr(team.broadcast([near, unknown])) == repr(np.array([near, unknown]))
            edges = np.array([(1, 2), (3, 4)], "u8,u4")
            assert team.broadcast(memoryview(edges)).tolist() == edges.tolist()
            assert team.broadcast([memoryview(edges)]).tolist() == [edges.tolist()]
            for mixed in ((key, 0.5), [[0.5], [2**53 + 1]], [np.array([key]), np.array([1j])]):
                raises(ValueError, "does not fit", team.all_gather, mixed)
            raises(OverflowError, "does not fit", team.all_reduce, [[key, -1]])
            for texts in ([b"a\0", b"bc"], [1, "a"], [b"a", "b"], np.bytes_(b"a\0")):
                raises(TypeError, "NumPy would make", team.broadcast, texts)
            raises(ValueError, "masked", team.all_reduce, [np.ma.masked_equal([1, 2], 2)])

        run_cleanly(program, processes=2)

    def test_plain_integers_take_the_sign_that_the_other_processes_need(self):
        def program():
            job = relay.Job.join()
            team, large = relay.Collectives(job), [7, 2**63 + 5, 1, 2][job.rank]
            raises(relay.MisuseError, "unsigned", team.all_reduce, large - 2, "min")
            raises(relay.MisuseError, "unsigned", team.prefix_sum, [-5, 0, 0, 2**63][job.rank])
            return [*(team.all_reduce(large, name) for name in ("min", "max", "add")),
                    team.prefix_sum(large), team.all_reduce(1 - job.rank, "min")]

        self.assertEqual(run_cleanly(program), [[1, 2**63 + 5, 2**63 + 15, below, -2]
                                                for below in (0, 7, 2**63 + 12, 2**63 + 13)])

    def test_sums_are_exact_or_refused_everywhere_and_only_uint64_wraps(self):
        def program():
            job = relay.Job.join()
            team, rank = relay.Collectives(job), job.rank
            for number in (2**62, -2**63, 2**64 - 1, np.int64(2**63 - 1), 2**32 - 1):
                assert team.all_reduce(number) == 3 * int(number)
                assert team.prefix_sum(number) == rank * int(number)
            assert team.all_reduce([[2**62], [1]]).tolist() == [[3 * 2**62], [3]]
            assert team.prefix_sum([2**62]).tolist() == [rank * 2**62]
            assert team.all_reduce([2**63 - 1 if rank < 2 else -2**63]).tolist() == [2**63 - 2]
            assert team.all_reduce(np.array([], int)).tolist() == []
            for numbers in (np.array([1, 2**62]), [-1, 2**62], [2**63], [-2**63]):
                raises(OverflowError, "does not fit", team.all_reduce, numbers)
                raises(OverflowError, "does not fit", team.prefix_sum, numbers)
            assert team.all_reduce(np.array([2**63 + 1], np.uint64)).tolist() == [2**63 + 3]
            assert team.all_reduce(np.uint64(2**63) if rank else 5) == 5
            assert team.prefix_sum(np.uint64(2**63 + 1)) == [0, 2**63 + 1, 2][rank]

        run_cleanly(program, processes=3)

    def test_arrays_of_different_shapes_are_not_combined(self):
        def program():
            job = relay.Job.join()
            with raises(relay.JobFailed, "another type") as caught:
                relay.Collectives(job).all_reduce(np.ones((2, 3) if job.rank else (3, 2)))
            return caught.exception.reason

        self.assertEqual(run(program, processes=2).results, {0: "misuse", 1: "misuse"})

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
