"""Which calls of run_with_recovery() a newcomer may join, and which count as progress."""

import unittest

from harness import run

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def count_after_earlier_work(is_in_recovery, newcomers_skip):
    def count(job, amount):
        if amount == 100 and job.generation == 0 and job.rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        total.add(0, amount)
        updates.finish()
        return [job.size, int(total.local.sum())]

    job = relay.Job.join()
    if job.generation == 0 or not newcomers_skip:
        if is_in_recovery:
            job.run_with_recovery(lambda job: count(job, 1))
        else:
            count(job, 1)
    return job.run_with_recovery(lambda job: count(job, 100))


def replace_a_worker_beside_a_lead(is_lead_first):
    def work(job):
        if job.generation == 0 and job.rank == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        return relay.Collectives(job).all_reduce(1)

    job = relay.Job.join()
    if job.generation == 0:
        relay.Collectives(job).barrier()
    if (job.rank == 0) == is_lead_first:
        return job.run_with_recovery(work)
    return job.run_with_recovery(work)


def count_descriptors_of_many_stages():
    def stage(job):
        updates = relay.Updates(job)
        counts = relay.Array(updates, 4)
        for _ in relay.State(checkpoints, updates).phases(1):
            counts.add(0, 1)

    job = relay.Job.join()
    stages = [relay.Checkpoints(name=f"stage{number}", directory=folder / f"saved{number}")
              for number in range(60)]
    open_files = []
    for checkpoints in stages:
        job.run_with_recovery(stage)
        open_files.append(len(os.listdir("/proc/self/fd")))
    return open_files


def lose_one_in_each_generation(is_in_inner_call):
    def step(job, is_fatal):
        relay.Collectives(job).barrier()
        if is_fatal and job.rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        relay.Collectives(job).barrier()

    def attempt(job):
        while job.generation < 3:
            first = job.generation
            job.run_with_recovery(
                lambda job: step(job, is_in_inner_call and job.generation == first), max_regroups=1)
            step(job, not is_in_inner_call)
        return "finished"

    try:
        return relay.Job.join().run_with_recovery(attempt, max_regroups=1)
    except relay.JobFailed as failure:
        return str(failure)


class Newcomers(unittest.TestCase):
    def assert_gives(self, newcomers_skip, expected):
        for is_in_recovery in (True, False):
            outcome = run(count_after_earlier_work, is_in_recovery, newcomers_skip,
                          processes=4, nodes=4, flags=["--restart", "--max-regroups", "1"])
            self.assertEqual((outcome.status, outcome.results.get(0)), (0, expected), outcome)

    def test_one_that_skips_to_the_jobs_call_takes_part(self):
        self.assert_gives(True, [4, 400])

    def test_one_that_begins_with_earlier_work_adds_none_of_it(self):
        self.assert_gives(False, [3, 300])

    def test_one_may_be_in_the_call_of_any_of_the_others(self):
        for is_lead_first in (True, False):
            outcome = run(replace_a_worker_beside_a_lead, is_lead_first, processes=3, nodes=3,
                          flags=["--restart"])
            self.assertEqual((outcome.status, outcome.results.get(0)), (0, 3), outcome)


class ManyStages(unittest.TestCase):
    def test_those_that_are_long_done_keep_no_descriptor(self):
        open_files = run(count_descriptors_of_many_stages, processes=1, nodes=1).results[0]
        self.assertLess(min(open_files[-5:]), max(open_files[20:25]) + 10, open_files)


class InnerCalls(unittest.TestCase):
    def test_one_that_each_attempt_repeats_is_no_progress(self):
        outcome = run(lose_one_in_each_generation, False, processes=5, nodes=1)
        self.assertIn("max_regroups is 1", outcome.results[0], outcome)

    def test_one_that_outlives_a_loss_is(self):
        outcome = run(lose_one_in_each_generation, True, processes=5, nodes=1)
        self.assertEqual(outcome.results[0], "finished", outcome)


if __name__ == "__main__":
    unittest.main()
