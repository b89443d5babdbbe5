"""Within a job, no Checkpoints gets another's commit from a directory."""

import shutil
import unittest

from harness import run
from programs import temporary_folder

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def count_samples(directories, between="nothing"):
    """Each sample has a Checkpoints without a name. Returns the totals, and then any error."""
    import shutil
    job = relay.Job.join()
    everyone = relay.Collectives(job)
    kept, totals = [], []

    def count(amount, checkpoints):
        updates = relay.Updates(job)
        total = relay.Array(updates, 1)
        state = relay.State(checkpoints, updates)
        state.restore()
        for _ in () if between == "only reads" else state.phases(1):
            total.add(0, amount)
        return int(everyone.all_reduce(int(total.local.sum()), "add"))

    try:
        for amount, directory in directories.items():
            kept.append(relay.Checkpoints(directory=directory))
            totals.append(count(amount, kept[-1] if between == "keeps" else kept.pop()))
            if between == "empties" and job.rank == 1:
                shutil.rmtree(directory)
    except relay.Error as error:
        totals.append(str(error))
    return totals


def meet_a_twin_after_a_loss(name, made):
    """The first sample is counted, a rank is lost, and the retry goes on with the second."""
    def make():
        return relay.Checkpoints(directory=folder / "saved", name=name)

    stores = [make() for _ in range({"both outside": 2, "first outside": 1}.get(made, 0))]

    def attempt(job):
        while len(stores) < (2 if made == "both before the loss" else job.generation + 1):
            stores.append(make())
        begun = list(relay.State(stores[job.generation], relay.Updates(job)).phases(1))
        if launch_rank == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        relay.Collectives(job).barrier()
        return begun

    try:
        return str(relay.Job.join().run_with_recovery(attempt))
    except relay.JobFailed as failure:
        return str(failure)


def make_one_in_each_attempt(name, loop):
    left_over = []

    def attempt(job):
        left_over.append(relay.Checkpoints(directory=folder / "saved", name=name))
        begun = []
        for phase in relay.State(left_over[-1], relay.Updates(job)).phases(2):
            begun.append(phase)
            if (launch_rank, phase) == (2, 1):
                os.kill(os.getpid(), signal.SIGKILL)
        return begun

    job = relay.Job.join()
    if loop == "recovery":
        return job.run_with_recovery(attempt)
    try:
        return attempt(job) if loop == "own" else job.run_with_recovery(attempt, max_regroups=0)
    except relay.JobFailed:
        job = job.regroup()
        return attempt(job) if loop == "own" else job.run_with_recovery(attempt)


class OneDirectory(unittest.TestCase):
    def setUp(self):
        self.saved = temporary_folder(self) / "saved"

    def count(self, amounts, *how):
        directories = dict.fromkeys(amounts, str(self.saved))
        return run(count_samples, directories, *how, processes=2).results[0]

    def assert_second_is_refused(self, totals):
        self.assertEqual(totals[0], 2)
        self.assertIn("second Checkpoints without a name", str(totals[1]))

    def test_a_second_sample_is_refused_whether_or_not_the_first_still_exists(self):
        for between in ("nothing", "keeps"):
            with self.subTest(between):
                self.saved /= between
                self.assert_second_is_refused(self.count([1, 100], between))

    def test_and_by_whichever_path(self):
        link = self.saved.with_name("link")
        link.symlink_to(self.saved)
        directories = {1: f"{self.saved}/", 100: str(link)}
        self.assert_second_is_refused(run(count_samples, directories, processes=2).results[0])

    def test_and_if_an_earlier_job_has_finished_the_first(self):
        self.assertEqual(self.count([1]), [2])
        self.assert_second_is_refused(self.count([1, 100]))

    def test_so_is_a_later_job_that_skips_the_first_until_the_commits_are_removed(self):
        self.count([1, 100])
        self.assertIn("several Checkpoints without a name", str(self.count([100])))
        for commit in self.saved.glob("commit-*"):
            shutil.rmtree(commit)
        self.assertEqual(self.count([100]), [200])

    def test_a_program_may_empty_it_between_samples(self):
        self.assertEqual(self.count([1, 100], "empties"), [2, 200])

    def test_or_read_it_twice(self):
        self.count([1])
        self.assertEqual(self.count([1, 100], "only reads"), [2, 2])

    def test_the_launchers_directory_is_as_new_once_every_commit_is_removed(self):
        def count(directories):
            flags = ["--checkpoint-dir", self.saved]
            return run(count_samples, directories, processes=2, flags=flags).results[0]

        # The second is the folder that earlier releases chose.
        for second in (None, str(self.saved / "checkpoints-2")):
            with self.subTest(second):
                shutil.rmtree(self.saved, ignore_errors=True)
                count({1: None, 2: second})
                for commit in list(self.saved.glob("**/commit-*")):
                    shutil.rmtree(commit)
                self.assertEqual([count({100: None}) for _ in range(2)], [[200]] * 2)


class AfterALoss(unittest.TestCase):
    def test_a_twin_is_refused_as_it_is_without_one(self):
        for name, words in ("reads", "two Checkpoints have"), ("", "second Checkpoints without"):
            for made in ("both outside", "first outside", "both before the loss"):
                with self.subTest(name=name, made=made):
                    outcome = run(meet_a_twin_after_a_loss, name, made, processes=3, nodes=3)
                    self.assertIn(words, outcome.results[0])

    def test_the_sample_after_one_that_was_given_up_is_no_retry(self):
        def program(aborts, is_made_inside):
            def make():
                return relay.Checkpoints(directory=folder / "saved")

            def attempt(job):
                for phase in relay.State(outside or make(), relay.Updates(job)).phases(2):
                    if (job.generation, job.rank, phase) == (0, 2, 1):
                        job.abort("bad record") if aborts else os.kill(os.getpid(), signal.SIGKILL)

            job = relay.Job.join()
            for words in ("bad record|rank 2", "second Checkpoints without a name"):
                outside = None if is_made_inside else make()
                raises(relay.JobFailed, words, job.run_with_recovery, attempt, max_regroups=0)
                job = job.regroup()
            return "refused"

        for how in (True, False), (True, True), (False, False):
            with self.subTest(how):
                self.assertEqual(run(program, *how, processes=3, nodes=3).results.get(0), "refused")

    def test_one_that_a_retry_makes_again_goes_on(self):
        for name in ("reads", ""):
            for loop in ("recovery", "own", "recovery inside except"):
                with self.subTest(name=name, loop=loop):
                    outcome = run(make_one_in_each_attempt, name, loop, processes=3, nodes=3)
                    self.assertEqual(outcome.results, {0: [1], 1: [1]})


if __name__ == "__main__":
    unittest.main()
