"""No Checkpoints gets the commit of another, or unless it is told to, that of an earlier job."""

import shutil
import unittest

from harness import run, run_alone
from programs import temporary_folder

# The functions below run from their source, with the names of harness.PRELUDE.
# flake8: noqa: F821


def count_samples(samples, between="nothing"):
    """Each is an amount, and the options of its Checkpoints. Returns the totals, then any error."""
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
        for amount, options in samples.items():
            kept.append(relay.Checkpoints(**options))
            totals.append(count(amount, kept[-1] if between == "keeps" else kept.pop()))
            if between == "empties" and job.rank == 1:
                shutil.rmtree(options["directory"])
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
    with raises(relay.JobFailed, "make only one, outside"):
        if loop == "recovery":
            job.run_with_recovery(attempt)
        raises(relay.JobFailed, "rank 2", attempt, job)
        attempt(job.regroup())
    return "refused"


class OneDirectory(unittest.TestCase):
    def setUp(self):
        self.saved = temporary_folder(self) / "saved"

    def count(self, amounts, *how, flags=(), **options):
        samples = dict.fromkeys(amounts, {"directory": str(self.saved), **options})
        return run(count_samples, samples, *how, processes=2, flags=flags).results[0]

    def assert_second_is_refused(self, totals):
        self.assertEqual(totals[0], 2)
        self.assertIn("each needs a name", str(totals[1]))

    def test_a_second_sample_needs_a_name_whatever_became_of_the_first(self):
        for between in ("nothing", "keeps", "empties"):
            with self.subTest(between):
                self.saved /= between
                self.assert_second_is_refused(self.count([1, 100], between))

    def test_and_if_an_earlier_job_has_finished_the_first(self):
        self.assertEqual(self.count([1]), [2])
        self.assert_second_is_refused(self.count([1, 100], resume=True))
        self.assert_second_is_refused(self.count([1, 100], "only reads", resume=True))

    def test_a_name_is_used_once(self):
        totals = self.count([1, 100], name="reads")
        self.assertEqual(totals[0], 2)
        self.assertIn("have the name reads", str(totals[1]))

    def test_two_names_may_not_share_a_folder_by_whichever_path(self):
        link = self.saved.with_name("link")
        link.symlink_to(self.saved)
        samples = {1: {"directory": f"{self.saved}/", "name": "a", "subfolder": "."},
                   100: {"directory": str(link), "name": "b", "subfolder": "."}}
        totals = run(count_samples, samples, processes=2).results[0]
        self.assertEqual(totals[0], 2)
        self.assertIn("have the folder", str(totals[1]))

    def test_a_later_job_gets_the_commit_only_if_it_is_told_to(self):
        self.count([1])
        self.assertIn("commit of another job", str(self.count([100])))
        self.assertIn("commit of another job", str(self.count([100], resume=False,
                                                              flags=["--resume"])))
        self.assertIn("at least 2", str(self.count([100], resume=2)))
        self.assertIn("needs a name", str(self.count([100], resume="any")))
        self.assertEqual(self.count([100], flags=["--resume"]), [2])
        self.assertEqual(self.count([100], resume=1), [2])
        self.assertEqual(self.count([100], resume="any", name="named since", subfolder="."), [2])

    def test_it_is_as_new_once_every_commit_is_removed(self):
        self.count([1])
        for commit in self.saved.glob("commit-*"):
            shutil.rmtree(commit)
        self.assertIn("at least 1", str(self.count([100], resume=True)))
        self.assertEqual(self.count([100]), [200])

    def test_options_that_make_no_sense_are_refused(self):
        def program():
            for resume in (0, -1, 1.0, "yes", "1", 2**64):
                raises(ValueError, "resume must be", relay.Checkpoints, resume=resume)
            raises(relay.MisuseError, "no directory", relay.Checkpoints, resume=True)
            for url in ("s3://bucket", pathlib.Path("s3://bucket"), "simplecache::gs://bucket"):
                raises(relay.MisuseError, "an address", relay.Checkpoints, directory=url)
            for path in ("./s3:/bucket", "/s3:/bucket", "run-12:30/saved", "run:"):
                relay.Checkpoints(directory=path)
            relay.Job.join()

        run_alone(program)


class AfterALoss(unittest.TestCase):
    def test_a_twin_is_refused_as_it_is_without_one(self):
        for name, words in ("reads", "have the name reads"), ("", "each needs a name"):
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
            for words in ("bad record|rank 2", "each needs a name"):
                outside = None if is_made_inside else make()
                raises(relay.JobFailed, words, job.run_with_recovery, attempt, max_regroups=0)
                job = job.regroup()
            return "refused"

        for how in (True, False), (True, True), (False, False):
            with self.subTest(how):
                self.assertEqual(run(program, *how, processes=3, nodes=3).results.get(0), "refused")

    def test_so_is_one_that_a_retry_makes_again(self):
        for name in ("reads", ""):
            for loop in ("recovery", "own"):
                with self.subTest(name=name, loop=loop):
                    outcome = run(make_one_in_each_attempt, name, loop, processes=3, nodes=3)
                    self.assertEqual(outcome.results, {0: "refused", 1: "refused"})


if __name__ == "__main__":
    unittest.main()
