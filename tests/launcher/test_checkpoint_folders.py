"""Under --checkpoint-dir, each Checkpoints gets its own commit, and one job has all the folders."""

import unittest

from gated import GatedTest
from programs import program


class Folders(GatedTest):
    """Each job has one launcher. gated_samples.cpp explains the modes and the gates."""

    def begin(self, job, mode, gates):
        self.follow(job, self.start("-n", 2, "--checkpoint-dir", self.folder / "saved",
                                    program("launcher-gated-samples"), gates, mode))

    def begin_and_hold(self, mode, moment, number):
        self.hold(moment, number, [0])
        self.begin(0, mode, self.folder)
        self.wait_for(f"held {moment} {number}", [0])

    def go_on_after_a_kill(self, mode, number):
        self.begin_and_hold(mode, "making", number)
        self.crash([0])
        self.begin(1, mode, self.folder / "no-gates")
        return self.finish()[1]

    def assert_counted(self):
        self.assertEqual(set(self.numbers_after("total")), {(0, 3007), (1, 6007), (2, 9007)},
                         self.log)

    def test_a_job_that_skips_a_sample_does_not_give_its_commit_to_the_next(self):
        self.assertNotEqual(self.go_on_after_a_kill("nested", 11), 0, self.log)
        self.assertEqual(self.numbers_after("total"), [(0, 3007)])
        self.assertIn("the commit of another Checkpoints", self.log)

    def test_one_that_skips_none_goes_on(self):
        self.assertEqual(self.go_on_after_a_kill("in-turn", 11), 0, self.log)
        self.assert_counted()
        self.assertIn((1, "restored 1 at 1"), self.said)

    def test_a_job_that_was_overtaken_does_not_take_a_later_folder(self):
        self.begin_and_hold("again", "counted", 0)
        self.begin(1, "again", self.folder / "no-gates")
        self.assertEqual(self.hosts[1].finish(), 0)
        self.release("counted", 0)
        self.assertNotEqual(self.finish()[0], 0, self.log)
        self.assertIn("has been taken over", self.hosts[0].errors)
        self.assert_counted()


if __name__ == "__main__":
    unittest.main()
