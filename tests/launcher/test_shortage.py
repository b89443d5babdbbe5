"""A process that lacks a resource is a loss, and the launcher sets what a job outlives."""

import errno
import json
import os
import resource
import signal
import unittest
from pathlib import Path

from gated import WAITS_FOR_A_COMMIT, GatedTest
from harness import RELAY
from programs import reserve_port, run, wait_until


class NoMemory(GatedTest):
    def starve(self, ranks, count, *flags):
        for rank in ranks:
            (self.folder / f"making-2-{rank}").write_text("starve")
        self.start_job(count, *flags)
        self.release()

    def test_the_others_go_on(self):
        self.starve([0, 4, 5], 4)
        self.assert_ends(5, failing=[2])
        self.assertIn("ran out of memory", self.log)

    def assert_all_are_told(self):
        self.assertNotIn(0, self.finish().values())
        told = [line for _, line in self.said if line.startswith("failed")]
        self.assertEqual(sum("too little memory" in line for line in told), 6, self.log)

    def test_it_is_lost_as_if_killed_even_without_copies(self):
        self.starve([3], 3, "--copies", 0)
        self.assertNotIn(0, self.finish().values())
        told = [line for _, line in self.said if line.startswith("failed")]
        self.assertEqual(sum("the committed state is gone" in line for line in told), 5, self.log)
        self.assertIn("ran out of memory", self.log)

    def test_half_of_the_job_may_be_lost(self):
        self.starve([2, 3], 2)
        self.assert_ends(2, failing=[1])

    def test_so_may_most_of_it(self):
        self.starve([2, 3, 4, 5], 3)
        self.assert_ends(2, failing=[1, 2])

    def test_the_job_is_aborted_if_it_would_not_regroup(self):
        self.starve([3], 3, "--max-regroups", 0)
        self.assert_all_are_told()


class OtherLacks(GatedTest):
    def fail_an_update(self, error_number):
        (self.folder / "making-2-0").write_text(str(error_number))
        self.start_job(3)
        self.release()

    def test_a_lack_of_threads_in_an_operation_is_a_loss(self):
        self.fail_an_update(errno.EAGAIN)
        self.assert_ends(5)
        self.assertIn("ran out of threads", self.log)

    def test_so_is_one_of_descriptors(self):
        self.fail_an_update(errno.EMFILE)
        self.assert_ends(5)

    def test_any_other_error_aborts_the_job(self):
        self.fail_an_update(errno.ENOENT)
        self.assertNotIn(0, self.finish().values())


class Restarts(GatedTest):
    def assert_the_regroup_waits(self, *flags):
        self.start_job(3, "--restart", *flags)
        self.hold("restoring", 1, range(3))
        (self.folder / "making-2-0").write_text("starve")
        self.release()
        self.wait_for("held restoring 1", range(3))
        self.release("making", 2)
        self.release("restoring", 1)
        self.assert_ends(6)

    def test_a_starved_process_is_replaced(self):
        self.assert_the_regroup_waits("--replacement-wait", 10000)

    def test_its_launcher_expects_that_without_a_flag(self):
        self.assert_the_regroup_waits()

    def test_so_is_a_hosts_only_one(self):
        self.count = 3
        (self.folder / "making-1-2").write_text("starve")
        self.hold("restoring", 1, [0])
        for host in range(3):
            self.follow(host, self.start_node(host, 3, "-n", 1, "--restart", *self.command))
        wait_until(lambda: (0, "held restoring 1") in self.said, "the job has regrouped")
        self.release()
        self.release("restoring", 1)
        self.assert_ends(3)

    def test_its_replacement_may_apply_before_the_regroup(self):
        self.start_job(3, "--restart")
        self.hold("failed", 0, [1])
        (self.folder / "making-2-0").write_text("starve")
        self.release()
        self.hosts[0].wait_for_error("launch rank 0 waits for a regroup")
        self.release("making", 2)
        self.release("failed", 0)
        self.assert_ends(6)

    def test_so_is_one_that_gets_an_exception(self):
        self.start_job(3, "--restart")
        self.hold("restoring", 1, [0, 1])
        self.crash([2])
        self.release()
        self.wait_for("held restoring 1", [0, 1])
        resource.prlimit(self.hosts[0].children()[0], resource.RLIMIT_NOFILE, (3, 3))
        self.hold("failed", 1, [1])
        self.release("restoring", 1)
        self.hosts[0].wait_for_error("waits for a regroup")
        self.release("failed", 1)
        self.assert_ends(4, failing=[2])

    def test_the_report_counts_a_host_that_came_back_once(self):
        flags = ["--stats", self.folder / "stats", "--replacement-wait", 10000]
        self.start_job(3, *flags)
        self.crash([2])
        self.launch(2, *flags)
        self.release()
        self.assert_ends(6)
        report = json.loads(run([RELAY, "report", "--json", self.folder / "stats"]).stdout)
        self.assertEqual(report["nodes"], 3)
        self.assertEqual([row["node"] for row in report["processes"]], [0, 0, 1, 1, 2, 2, 2, 2])

    def test_the_launcher_keeps_no_descriptor_or_mapping_of_the_replaced(self):
        launcher = self.start("-n", 2, "--restart", *self.obedient_puppet)
        survivor, victim = launcher.events("joined", 2)

        def count():
            return len(os.listdir(f"/proc/{launcher.pid}/fd"))

        at_first = count()
        for generation in range(1, 9):
            self.kill([victim])
            [victim] = launcher.events("joined", 1)
            self.regroup({launcher: [survivor, victim]}, generation, [victim])
        wait_until(lambda: count() < at_first + 4, "the descriptors are closed")
        self.assertLessEqual(Path(f"/proc/{launcher.pid}/maps").read_text().count("ledger"), 4)


class Settings(GatedTest):
    def test_three_copies_outlive_three_hosts(self):
        self.start_job(7, "--copies", 3)
        self.crash([1, 3, 5])
        self.release()
        self.assert_ends(8, failing=[1, 3, 5])

    def test_leavers_hand_over_their_progress_with_a_directory_too(self):
        self.start_job(4, "--checkpoint-dir", self.folder / "saved", **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, [1, 2, 3])
        self.await_wish_to_commit()
        self.release()
        self.assert_ends(2)
        self.assert_nothing_was_redone()

    def test_a_new_job_goes_on_from_the_directory(self):
        flags = ["--checkpoint-dir", self.folder / "saved"]
        self.start_job(2, *flags)
        self.send(signal.SIGTERM, range(2))
        self.finish()
        self.said.clear()
        self.port = reserve_port(self)
        self.start_job(3, *flags, "--resume")
        self.release()
        self.assertEqual(set(self.finish().values()), {0})
        self.assertEqual(self.numbers_after("restored"), [(1, 6)])

    def test_relative_paths_start_from_the_launchers_folder(self):
        (self.folder / "tool").mkdir()
        launcher = self.start("-n", 2, "--checkpoint-dir", "saved", "--stats", "stats", "env",
                              "--chdir=tool", *self.command, prefix=["env", "--chdir", self.folder])
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        self.assertEqual(os.listdir(self.folder / "tool"), [])
        self.assertEqual(sorted(os.listdir(self.folder)), ["saved", "stats", "tool"])

    def test_the_limit_on_regroups(self):
        self.start_job(3, "--max-regroups", 0)
        self.crash([2])
        self.release()
        self.assertNotIn(0, self.finish().values())
        self.assertIn("max_regroups is 0", self.log)

    def test_a_bad_value_is_refused_before_the_start(self):
        for flag in ["--copies", "--max-regroups", "--short-timeout", "--replacement-wait"]:
            launcher = self.start("-n", 1, flag, "many", *self.command)
            self.assertEqual(launcher.finish(), 1)
            self.assertIn('"many"', launcher.errors)
            self.assertEqual(launcher.remaining_lines(), [])


if __name__ == "__main__":
    unittest.main()
