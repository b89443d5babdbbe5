"""Under --checkpoint-dir, each Checkpoints gets its own commit, and one job has all the folders."""

import os
import shutil
import signal
import unittest

from gated import GatedTest, needs_namespaces
from programs import program, wait_until


class Folders(GatedTest):
    """Each job has one launcher. gated_samples.cpp explains the modes and the gates."""

    is_named = True

    def begin(self, job, mode, gates, **variables):
        gates.mkdir(exist_ok=True)
        if not self.is_named:
            (gates / "unnamed").touch()
        self.follow(job, self.start("-n", 2, "--checkpoint-dir", self.folder / "saved",
                                    program("launcher-gated-samples"), gates, mode, **variables))

    def begin_and_hold(self, mode, moment, number):
        self.hold(moment, number, [0])
        self.begin(0, mode, self.folder)
        self.wait_for(f"held {moment} {number}", [0])

    def go_on_after_a_kill(self, mode, number):
        self.begin_and_hold(mode, "making", number)
        self.crash([0])
        self.begin(1, mode, self.folder / "no-gates", RELAY_RESUME="1")
        return self.finish()[1]

    def assert_counted(self):
        self.assertEqual(set(self.numbers_after("total")), {(0, 3007), (1, 6007), (2, 9007)},
                         self.log)

    def test_a_job_that_skips_a_sample_does_not_give_its_commit_to_the_next(self):
        self.assertEqual(self.go_on_after_a_kill("nested", 11), 0, self.log)
        self.assert_counted()
        self.assertIn((1, "restored 1 at 1"), self.said)

    def skip_the_first_sample(self):
        gates = self.folder / "no-gates"
        gates.mkdir()
        (gates / "finished-0").touch()
        return gates

    def test_nor_does_one_that_skips_it_by_itself(self):
        self.skip_the_first_sample()
        self.assertEqual(self.go_on_after_a_kill("skipping", 11), 0, self.log)
        self.assert_counted()
        self.assertIn((1, "restored 1 at 1"), self.said)

    def test_without_names_both_that_job_and_the_one_before_are_refused(self):
        self.is_named = False
        self.begin(0, "skipping", self.folder)
        self.assertNotEqual(self.hosts[0].finish(), 0)
        self.begin(1, "skipping", self.skip_the_first_sample())
        self.assertNotEqual(self.finish()[1], 0, self.log)
        self.assertEqual(self.numbers_after("total"), [(0, 3007)])
        self.assertIn("each needs a name", self.log)
        self.assertIn("a commit of another job", self.hosts[1].errors)
        self.assertEqual(len(list(self.folder.glob("saved/commit-[0-9]*"))), 1)

    def test_to_remove_every_commit_starts_every_stage_afresh(self):
        self.begin(0, "again", self.folder)
        self.assertEqual(self.hosts[0].finish(), 0)
        for commit in self.folder.glob("saved/commit-*"):
            shutil.rmtree(commit)
        self.begin(1, "again", self.folder)
        self.finish()
        self.assertEqual([phase for _, phase in self.numbers_after("restored")], [0] * 6)

    def test_one_that_skips_none_goes_on(self):
        self.assertEqual(self.go_on_after_a_kill("in-turn", 11), 0, self.log)
        self.assert_counted()
        self.assertIn((1, "restored 1 at 1"), self.said)

    def test_so_does_one_whose_checkpoints_commit_side_by_side(self):
        self.assertEqual(self.go_on_after_a_kill("side-by-side", 2), 0, self.log)
        self.assertIn((1, "restored 0 at 2"), self.said)
        self.assertEqual(self.numbers_after("total"), [(0, 3007)])

    def test_and_one_that_has_had_a_loss(self):
        self.hold("making", 11, [0])
        self.begin_and_hold("one-phase", "making", 1)
        os.kill(self.hosts[0].children()[0], signal.SIGKILL)
        self.release()
        wait_until(lambda: (0, "held making 11") in self.said, "the survivor is in the next sample")
        self.crash([0])
        self.begin(1, "one-phase", self.folder / "no-gates", RELAY_RESUME="4")
        self.assertEqual(self.finish()[1], 0, self.log)
        self.assert_counted()
        self.assertIn((1, "restored 1 at 1"), self.said)

    def test_a_job_that_was_overtaken_does_not_take_a_later_folder(self):
        self.begin_and_hold("again", "counted", 0)
        self.begin(1, "again", self.folder / "no-gates", RELAY_RESUME="3")
        self.assertEqual(self.hosts[1].finish(), 0)
        self.release("counted", 0)
        self.assertNotEqual(self.finish()[0], 0, self.log)
        self.assertIn("has been taken over", self.hosts[0].errors)
        self.assert_counted()

    @needs_namespaces
    def test_a_frozen_host_that_wakes_inside_a_commit_is_told_of_the_loss(self):
        self.command = [program("state-cases"), "phases", self.folder / "saved", 4]
        self.count = 3
        self.make_machines(3)
        for host in range(3):
            self.launch(host, "--timeout", 8, WAIT_TO_PUBLISH=str(self.folder / f"publish-{host}"))
        wait_until(lambda: (0, "waiting") in self.said, "rank 0 is about to publish")
        self.machines.send(signal.SIGSTOP, 0)
        self.machines.partition([0], [1, 2], one_way=False)
        wait_until(lambda: (1, "waiting") in self.said, "so is the next rank 0")
        (self.folder / "publish-0").touch()
        self.machines.send(signal.SIGCONT, 0)
        self.hosts[0].finish()
        (self.folder / "publish-1").touch()
        self.assertEqual(self.finish()[1], 0, self.log)
        told = [line.split(":")[0] for host, line in self.said if line.startswith("failed")]
        self.assertEqual(told, ["failed, lost"] * 2, self.log)


if __name__ == "__main__":
    unittest.main()
