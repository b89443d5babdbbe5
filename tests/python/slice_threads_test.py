"""Threads that the make of a resumable phase waits for are answered or refused, and never hang."""

import unittest

from harness import run, run_alone, run_cleanly

# The programs below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


class ThreadsOfMake(unittest.TestCase):
    def test_they_may_add_and_look_but_not_send_or_wait(self):
        def program():
            from concurrent.futures import ThreadPoolExecutor

            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2)
            state = relay.State(relay.Checkpoints(), updates)

            def work(add):
                add([0, 1])
                assert (job.failure, state.phase) == (None, 0)
                assert counts.owners([0, 1]).tolist() == [0, 1]
                counts.statistics()
                for call in lambda: counts.add([0]), updates.finish, updates.serve, state.commit:
                    raises(relay.MisuseError, "other threads may use only the add", call)

            def make(_slice, add):
                list(pool.map(work, [add, add]))

            with ThreadPoolExecutor(2) as pool:
                state.run_resumable(counts, 5, make, phase=0)
            return counts.local.tolist()

        self.assertEqual(run_cleanly(program, processes=2), [[10], [10]])

    def test_a_signal_handler_may_look_too(self):
        def program():
            updates = relay.Updates(relay.Job.join())
            counts = relay.Array(updates, 1)
            state = relay.State(relay.Checkpoints(), updates)
            seen = []
            signal.signal(signal.SIGUSR1, lambda *_: seen.append(state.phase))
            state.run_resumable(counts, 2, lambda *_: signal.raise_signal(signal.SIGUSR1), phase=0)
            return seen

        self.assertEqual(run_alone(program), [0, 0])

    def test_they_see_the_failure_of_a_phase_that_has_ended_before_its_make(self):
        def program():
            from concurrent.futures import ThreadPoolExecutor

            job = relay.Job.join()
            updates = relay.Updates(job)
            counts = relay.Array(updates, 2)
            state = relay.State(relay.Checkpoints(), updates)
            seen = []

            def work():
                job.abort("enough")
                while job.failure is None:
                    time.sleep(0.01)
                seen.append(str(job.failure))

            with ThreadPoolExecutor(1) as pool, raises(relay.JobFailed, "enough"):
                state.run_resumable(counts, 1, lambda *_: pool.submit(work).result(), phase=0)
            return seen

        self.assertIn("enough", run(program, processes=1, nodes=1).results[0][0])


if __name__ == "__main__":
    unittest.main()
