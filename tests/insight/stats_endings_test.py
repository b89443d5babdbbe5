"""However a job ends, the report has those who left, names the rest, and shows no earlier run."""

import os
import shutil
import signal
import unittest

from harness import ONE_EPOCH, LauncherTest, values
from programs import is_alive, wait_until
from subjects import merged, relay

# Each rank takes its own word from the arguments.
EACH_ITS_OWN = ["sh", "-c", 'shift $RELAY_RANK; RELAY_COMMANDS_DIFFER=1 exec "$0" $1', ONE_EPOCH]


class StatsTest(LauncherTest):
    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats"

    def run_job(self, size, *command, **environment):
        launcher = self.start("-n", size, "--stats", self.path, *command, **environment)
        launcher.finish()
        return launcher

    def assert_refused(self, why, *arguments):
        answer = relay("report", "--json", *arguments)
        self.assertEqual((answer.returncode, answer.stdout), (1, ""))
        self.assertIn(why, answer.stderr)


class Endings(StatsTest):
    def test_a_job_that_was_aborted_or_given_up_says_why(self):
        for size, how, why in ((1, "abort-within", "bad input"), (4, "abort-within 0", "bad input"),
                               (4, "abort-within", "bad input"), (4, "abort-after 0", "bad input"),
                               (4, "abort-after 3", "bad input"), (4, "return-within", "middle")):
            with self.subTest(size=size, how=how):
                self.assertNotEqual(self.run_job(size, ONE_EPOCH, *how.split()).finish(), 0)
                stats = merged(self.path)
                self.assertEqual(stats["missing"], [])
                self.assertIn(why, " ".join(values(stats["failures"], "message")))

    def test_one_that_ends_without_leaving_is_missing_and_costs_no_others_figures(self):
        for how in ("exit-after", "quit-after", "crash-after", "crash-within"):
            for rank in (0, 1):
                with self.subTest(how=how, rank=rank):
                    self.run_job(3, ONE_EPOCH, how, rank)
                    self.assertEqual(merged(self.path)["missing"], [rank])
                    self.assertIn(f"no figures from rank {rank}", relay("report", self.path).stderr)

    def test_an_exit_after_the_last_epoch_is_not_among_the_failures(self):
        self.run_job(2, *EACH_ITS_OWN, "linger-after", "exit-after")
        self.assertEqual(merged(self.path)["failures"], [])

    def test_a_crash_after_it_is_and_is_not_blamed_on_those_that_had_left(self):
        launcher = self.start("-n", 3, "--stats", self.path, "sh", "-c",
                              'cd "$1"; exec "$0" leave-on-cue', ONE_EPOCH, self.folder)
        pids = [int(line.split()[1]) for line in sorted(launcher.lines(6)) if line != "done"]
        (self.folder / "leave2").touch()
        wait_until(lambda: not is_alive(pids[2]), "rank 2 has left")
        os.kill(pids[1], signal.SIGKILL)
        wait_until(lambda: "lost rank" in relay("status", "--pid", pids[0]).stdout, "rank 0 knows")
        (self.folder / "leave0").touch()
        launcher.finish()
        [failure] = merged(self.path)["failures"]
        self.assertEqual(failure["lost"], [1])
        self.assertIn("lost rank 1 ", failure["message"])

    def test_there_is_no_verdict_that_a_crash_after_leaving_could_belie(self):
        for how, missing in (("crash-at-exit", [1]), ("leave-and-crash", [])):
            launcher = self.run_job(2, *EACH_ITS_OWN, "end", how)
            self.assertEqual(launcher.finish(), 128 + signal.SIGKILL)
            stats = merged(self.path)
            self.assertEqual(stats["missing"], missing)
            self.assertNotIn("outcome", stats)
            relay("report", self.path)
            self.assertNotRegex(self.path.with_suffix(".html").read_text(), r">(done|recovered)<")

    def test_one_that_leaves_in_the_middle_is_named_and_the_rest_go_on(self):
        launcher = self.run_job(3, ONE_EPOCH, "return-within", 1, REGROUP="1")
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        stats = merged(self.path)
        self.assertEqual([lost for lost in values(stats["failures"], "lost") if lost], [[1]])
        self.assertEqual(values(stats["processes"], "unfinished"), [False, True, False])

    def test_counts_are_exact_though_no_advance_follows(self):
        for ending in ("return", "abort", "leave", "replace"):
            with self.subTest(ending=ending):
                launcher = self.run_job(1, ONE_EPOCH, AFTER_TRAFFIC=ending)
                [row] = merged(self.path)["processes"]
                self.assertEqual([f"0 {row['pushed']} {row['delivered']}"], launcher.lines(1))

    def test_every_member_has_a_row_though_all_who_knew_it_have_crashed(self):
        launcher = self.start("-n", 2, "--restart", "--stats", self.path, *self.obedient_puppet)
        members = launcher.events("joined", 2)
        for generation, rank in enumerate([1, 0], 1):
            self.kill([members[rank]])
            [members[rank]] = launcher.events("joined", 1)
            self.regroup({launcher: members}, generation, [members[rank]])
        self.order(launcher, members, "exit 0")
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        rows = merged(self.path)["processes"]
        self.assertEqual(values(rows, "rank"), [0, 1, 1, 0])
        self.assertEqual(values(rows, "reported"), [False, False, True, True])

    def test_a_spare_that_was_not_needed_is_not_missing(self):
        self.run_job(2, "--spares", 1, ONE_EPOCH)
        self.assertEqual(values(merged(self.path)["processes"], "reported"), [True, True])


class EarlierRun(StatsTest):
    def setUp(self):
        super().setUp()
        self.run_job(3, ONE_EPOCH)
        self.earlier = merged(self.path)

    def test_it_lends_no_figures_to_a_job_whose_processes_all_crash_and_is_kept(self):
        self.run_job(2, ONE_EPOCH, "crash-within")
        stats = merged(self.path)
        self.assertEqual(values(stats["processes"], "reported"), [False, False])
        self.assertIn("figures missing", open_page(self.path))
        self.assertEqual(merged(self.path, "--run", self.earlier["job"]), self.earlier)

    def test_it_does_not_pass_for_a_job_that_never_formed(self):
        for command in (["false"], ["no-such-program"]):
            self.run_job(1, ONE_EPOCH)
            self.run_job(2, *command)
            self.assert_refused("nothing of the job that was started last", self.path)
        self.assert_refused(self.earlier["job"], self.path)

    def test_nor_if_an_older_folder_is_copied_over_a_newer(self):
        older = shutil.copytree(self.path, self.folder / "older")
        self.run_job(2, ONE_EPOCH)
        self.assert_refused("Choose one with --run", older, self.path)
        shutil.copytree(older, self.path, dirs_exist_ok=True)
        self.assert_refused("another began later", self.path)

    def test_nor_if_its_process_leaves_after_the_later_run(self):
        slow = self.start("-n", 1, "--stats", self.path, *self.obedient_puppet)
        puppets = slow.events("joined", 1)
        wait_until(lambda: merged(self.path)["missing"] == [0], "it has written its first line")
        self.run_job(2, ONE_EPOCH)
        self.order(slow, puppets, "exit 0")
        slow.finish()
        self.assertEqual(values(merged(self.path)["processes"], "reported"), [True, True])

    def test_the_report_says_which_run_it_shows_and_lists_the_others(self):
        def described(stats):
            size = len(stats["processes"])
            return rf"{stats['job']} \({stats['program']}, {size} processes, [-\d]+ [:\d]+ UTC\)"

        self.assertRegex(relay("report", self.path).stderr,
                         rf"^relay: this is run {described(self.earlier)}\n$")
        self.run_job(2, ONE_EPOCH)
        later = described(merged(self.path))
        self.assertRegex(relay("report", "--json", self.path).stderr,
                         rf"this is run {later}.*--run.*\n  {later}\n  {described(self.earlier)}")

    def test_a_run_that_is_not_there_is_refused(self):
        self.assert_refused("no statistics of run other", self.path, "--run", "other")


def open_page(path):
    relay("report", path)
    return path.with_suffix(".html").read_text()


class Hosts(StatsTest):
    """Two hosts with two ranks each. No host shares another's folder."""

    def setUp(self):
        super().setUp()
        self.paths = [self.folder / f"host{node}" for node in range(2)]
        self.launchers = [self.start_node(node, 2, "-n", 2, "--stats", path, *self.obedient_puppet,
                                          RELAY_JOB_NAME="hosts")
                          for node, path in enumerate(self.paths)]
        self.puppets = [launcher.events("joined", 2) for launcher in self.launchers]

    def end_all(self):
        for launcher, puppets in zip(self.launchers, self.puppets):
            self.order(launcher, puppets, "exit 0")
        return [(launcher.finish(), launcher.errors) for launcher in self.launchers]

    def test_their_folders_are_merged_and_one_alone_lacks_the_others_ranks(self):
        self.assertEqual(self.end_all(), [(0, "")] * 2)
        whole = merged(*self.paths)
        self.assertEqual((whole["missing"], whole["nodes"]), ([], 2))
        self.assertEqual(merged(*reversed(self.paths), self.paths[0]), whole)
        self.assertEqual([merged(path)["missing"] for path in self.paths], [[2, 3], [0, 1]])
        self.assertIn("No figures from ranks 0-1", open_page(self.paths[1]))
        shutil.copytree(*self.paths, dirs_exist_ok=True)
        self.assertEqual(merged(self.paths[1]), whole)

    def test_one_that_has_left_is_there_though_its_host_is_then_lost(self):
        first, second = self.launchers
        self.order(first, self.puppets[0][1:], "leave")
        os.kill(first.pid, signal.SIGKILL)
        wait_until(lambda: not is_alive(self.puppets[0][0]["pid"]), "rank 0 has died with it")
        self.order(second, self.puppets[1], "exit 0")
        second.finish()
        self.assertEqual(merged(*self.paths)["missing"], [0])


if __name__ == "__main__":
    unittest.main()
