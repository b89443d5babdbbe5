"""An exit code of 0 means that the job finished, and that all its output was written."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

from harness import ONE_EPOCH, PUPPET, RELAY, LauncherTest, values
from programs import is_alive, reserve_port, state_of, wait_until

PIPED = ["sh", "-c", '"$@" | cat', "sh"]
# Calls the launcher, and hangs up on its greeting, as a program of another version does.
OTHER_VERSION = """
import os, socket
call = socket.socket(socket.AF_UNIX)
call.connect("\\0" + os.environ["RELAY_TICKET"].split()[2])
call.recv(1)
"""


def driver(call, options=""):
    """A wrapper that closes the descriptors that it has inherited, and ignores exit codes."""
    return [sys.executable, "-c", f"import subprocess, sys; subprocess.{call}(sys.argv[1:], {options})"]


class Unfinished(LauncherTest):
    def assert_fails(self, why, *command):
        launcher = self.start("-n", 3, *command)
        self.assertEqual(launcher.finish(), 1, launcher.errors)
        self.assertRegex(launcher.errors, why)

    def test_a_pipe_does_not_hide_a_crash_in_an_epoch(self):
        self.assert_fails("the job failed, although", *PIPED, ONE_EPOCH, "crash-within")

    def test_a_pipe_does_not_hide_a_crash_between_epochs(self):
        self.assert_fails("the job failed, although", *PIPED, ONE_EPOCH, "crash-after")

    def test_an_epoch_that_all_give_up_is_a_failure(self):
        for how in ("return-within", "quit-within"):
            self.assert_fails("the job failed, although", ONE_EPOCH, how)

    def test_so_is_a_program_that_comes_after_its_wrapper_has_gone(self):
        script = '(while kill -0 $$; do sleep 0.01; done; exec "$0") 2>/dev/null &'
        self.assert_fails("could not join|before it had joined", "sh", "-c", script, PUPPET)

    def test_a_pipe_does_not_hide_a_join_that_failed_before_it_called(self):
        for setting in ("RELAY_TIMEOUT_S=zz", "RELAY_INTERFACE=nosuch"):
            self.assert_fails("could not join", "sh", "-c", f'ulimit -c 0; {setting} "$0" | cat',
                              ONE_EPOCH)

    def test_a_program_that_is_yet_to_start_in_another_group_is_no_success(self):
        script = ('mkfifo $1/$$; timeout 60 sh -c "echo >$1/$$; sleep 20" >/dev/null 2>&1 & '
                  'read up <$1/$$')
        self.assert_fails("before it had joined", "--exit-timeout", 3, "sh", "-c", script, "sh",
                          self.folder)

    def test_a_program_that_ends_by_choice_after_its_work_has_finished(self):
        for command in ([*PIPED, ONE_EPOCH], [*PIPED, ONE_EPOCH, "exit-after"],
                        [ONE_EPOCH, "exit-after"], [ONE_EPOCH, "quit-after"]):
            launcher = self.start("-n", 1, *command)
            self.assertEqual((launcher.finish(), launcher.errors), (0, ""))

    def test_a_member_that_its_wrapper_left_at_work_is_awaited(self):
        launcher = self.start("-n", 2, "sh", "-c", 'mkfifo $1/$$; "$0" slow >$1/$$ & exec 3<$1/$$; '
                              'read joined <&3; cat <&3 &', ONE_EPOCH, self.folder)
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["done", "done"]))


class HiddenJoins(LauncherTest):
    def assert_ends(self, code, errors, *command):
        launcher = self.start("-n", 2, *command, prefix=["prlimit", "--core=0"])
        self.assertEqual(launcher.finish(), code, launcher.errors)
        self.assertRegex(launcher.errors, errors)

    def test_a_second_program_in_a_script_fails_the_job(self):
        for setting in ("", "RELAY_INTERFACE=nosuch"):
            self.assert_ends(1, "a second program", "sh", "-c", f'"$0"; {setting} "$0"; true',
                             ONE_EPOCH)

    def test_so_does_a_failed_join_behind_a_wrapper_that_closes_descriptors(self):
        for options in ("", "start_new_session=True"):
            self.assert_ends(1, "its program could not join", *driver("run", options), "env",
                             "RELAY_INTERFACE=nosuch", ONE_EPOCH)

    def test_or_a_program_of_another_version(self):
        self.assert_ends(1, "its program could not join", *PIPED, sys.executable, "-c",
                         OTHER_VERSION)

    def test_or_a_spoilt_ticket(self):
        self.assert_ends(1, "its program could not join", *PIPED, "env", "RELAY_TICKET_SECRET=",
                         ONE_EPOCH)

    def test_also_behind_a_wrapper_that_closes_descriptors(self):
        self.assert_ends(1, "its program could not join", *driver("run"), "env", "-u",
                         "RELAY_TICKET_SECRET", ONE_EPOCH)

    def test_or_a_second_program_that_comes_while_the_launcher_waits_for_helpers(self):
        script = 'cd "$1"; "$0"; (until [ -e cue ]; do sleep 0.1; done; "$0"; true) &'
        launcher = self.start("-n", 1, "sh", "-c", script, ONE_EPOCH, self.folder,
                              prefix=["prlimit", "--core=0"])
        launcher.wait_for_error("Waiting for")
        (self.folder / "cue").touch()
        self.assertEqual(launcher.finish(), 1, launcher.errors)
        self.assertIn("a second program", launcher.errors)

    def test_or_a_program_that_such_a_wrapper_did_not_wait_for(self):
        self.assert_ends(1, "before it had joined", "--exit-timeout", 3, *driver("Popen"), "sleep",
                         1000)

    def test_also_in_a_session_of_its_own(self):
        detached = driver("Popen", "start_new_session=True")
        script = 'exec "$@" sh -c "while kill -0 $PPID; do sleep 0.1; done 2>/dev/null"'
        self.assert_ends(1, "before it had joined", "--exit-timeout", 3, "sh", "-c", script, "sh",
                         *detached)
        self.assert_ends(1, "before it had joined|could not join", *detached, "sh", "-c",
                         'sleep 0.3; RELAY_INTERFACE=nosuch exec "$0"', ONE_EPOCH)

    def test_such_a_wrapper_is_no_failure_by_itself(self):
        for command in ([*driver("run"), ONE_EPOCH],
                        [*driver("run", "start_new_session=True"), ONE_EPOCH]):
            self.assert_ends(0, "^$", *command)

    def test_nor_is_a_second_join_that_the_program_itself_catches(self):
        self.assert_ends(0, "^(caught\\s*){2}$", *PIPED, ONE_EPOCH, "join-again")

    def test_nor_is_a_join_that_succeeds_at_the_second_try(self):
        self.assert_ends(0, "nosuch", "sh", "-c", 'RELAY_INTERFACE=nosuch "$0" || "$0"; true',
                         ONE_EPOCH)


def pids_on_cue(lines):
    """By rank, from the output of processes that leave on cue."""
    return [int(line.split()[1]) for line in sorted(lines) if line != "done"]


class Statistics(LauncherTest):
    def test_a_job_that_was_aborted_or_given_up_has_failed(self):
        for size, how, why in ((1, "abort-within", "bad input"), (4, "abort-within 0", "bad input"),
                               (4, "abort-within", "bad input"), (4, "abort-after 0", "bad input"),
                               (4, "abort-after 3", "bad input"), (4, "return-within", "middle")):
            with self.subTest(size=size, how=how):
                path = self.folder / f"{size} {how}.json"
                launcher = self.start("-n", size, "--stats", path, ONE_EPOCH, *how.split())
                self.assertNotEqual(launcher.finish(), 0)
                stats = json.loads(path.read_text())
                self.assertEqual(stats["outcome"], "failed")
                self.assertIn(why, json.dumps(stats["failures"]))

    def test_a_job_whose_rank_calls_exit_after_its_work_is_done(self):
        path = self.folder / "stats.json"
        for _ in range(9):
            launcher = self.start("-n", 6, "--emulate-nodes", 3, "--stats", path, ONE_EPOCH,
                                  "exit-after", 1)
            self.assertEqual(launcher.finish(), 0)
            self.assertEqual(json.loads(path.read_text())["outcome"], "done")

    def test_so_it_is_if_the_writer_has_heard_of_that_exit(self):
        path = self.folder / "stats.json"
        script = '[ $RELAY_RANK = 1 ] && exec "$0" exit-after; exec "$0" linger-after'
        launcher = self.start("-n", 2, "--stats", path, "sh", "-c", script, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 0)
        self.assertEqual(json.loads(path.read_text())["outcome"], "done")

    def statistics_after(self, how, exit_code):
        """Rank 1 ends so. Then rank 0 leaves, and asks rank 2 for its account."""
        folder = self.folder / how
        folder.mkdir()
        script = f'cd $1; [ $RELAY_RANK = 1 ] && exec "$0" {how}; exec "$0" leave-on-cue'
        launcher = self.start("-n", 3, "--stats", "stats.json", "sh", "-c", script, ONE_EPOCH,
                              folder)
        launcher.lines(5)
        wait_until(lambda: len(launcher.children()) == 2, "rank 1 has ended")
        (folder / "leave0").touch()
        wait_until((folder / "stats.json").exists, "the statistics are written")
        (folder / "leave2").touch()
        self.assertEqual(launcher.finish(), exit_code)
        return json.loads((folder / "stats.json").read_text())

    def test_such_an_exit_is_not_among_the_failures(self):
        for how in ("exit-after", "quit-after"):
            stats = self.statistics_after(how, 0)
            self.assertEqual((stats["outcome"], stats["failures"]), ("done", []))

    def test_a_crash_after_the_last_epoch_is(self):
        stats = self.statistics_after("crash-after", 128 + signal.SIGKILL)
        self.assertEqual((stats["outcome"], stats["failures"][0]["lost"]), ("failed", [1]))

    def test_so_is_one_in_an_exit_handler_or_after_leaving(self):
        for how in ("crash-at-exit", "leave-and-crash"):
            stats = self.statistics_after(how, 128 + signal.SIGKILL)
            self.assertEqual((stats["outcome"], stats["failures"][0]["lost"]), ("failed", [1]))

    def lost_after(self, script):
        path = self.folder / "stats.json"
        self.start("-n", 3, "--stats", path, "bash", "-c", script, ONE_EPOCH).finish()
        return [failure["lost"] for failure in json.loads(path.read_text())["failures"]]

    def test_so_it_is_behind_a_wrapper(self):
        self.assertEqual(self.lost_after('"$0" leave-and-crash 1; exit $?'), [[1]])

    def test_an_exit_beside_a_crash_is_not_called_a_crash(self):
        for _ in range(3):
            self.lost_after('[ $RELAY_RANK = 1 ] && exec "$0" crash-after; exec "$0" exit-after 2')
            self.assertNotRegex((self.folder / "stats.json").read_text(),
                                "ranks 1-2.*crashed as the job ended")

    def test_so_is_one_after_the_file_was_written(self):
        launcher, pids = self.start_on_cue("leave-on-cue")
        path = self.folder / "stats.json"
        (self.folder / "leave0").touch()
        wait_until(path.exists, "the statistics are written")
        os.kill(pids[1], signal.SIGKILL)
        os.kill(pids[2], signal.SIGKILL)
        launcher.finish()
        stats = json.loads(path.read_text())
        self.assertEqual((stats["outcome"], stats["failures"][0]["lost"]), ("failed", [1, 2]))
        subprocess.run([RELAY, "report", path], check=True, stdout=subprocess.DEVNULL)

    def test_so_is_an_abort_by_one_that_then_exits_without_leaving(self):
        launcher, _ = self.start_on_cue("abort-on-cue")
        path = self.folder / "stats.json"
        (self.folder / "leave0").touch()
        wait_until(path.exists, "the statistics are written")
        (self.folder / "leave2").touch()
        wait_until(lambda: len(launcher.children()) == 1, "only rank 1 is left")
        (self.folder / "leave1").touch()
        self.assertEqual(launcher.finish(), 1)
        self.assertEqual(json.loads(path.read_text())["outcome"], "failed")

    def test_one_that_leaves_just_after_an_alarm_is_named_as_it_is_without_them(self):
        path = self.folder / "stats.json"
        launcher = self.start("-n", 3, "--stats", path, "env", "REGROUP=1", ONE_EPOCH,
                              "return-within", "1")
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        stats = json.loads(path.read_text())
        self.assertEqual([failure["lost"] for failure in stats["failures"]], [[1]])

    def test_a_crash_leaves_the_file_of_an_earlier_job_alone(self):
        path = self.folder / "stats.json"
        self.start("-n", 1, "--stats", path, ONE_EPOCH).finish()
        before = path.read_text()
        self.start("-n", 1, "--stats", path, ONE_EPOCH, "crash-after").finish()
        self.assertEqual(path.read_text(), before)

    def test_so_is_one_on_another_host_after_the_writer_has_left_the_job(self):
        launchers = [self.start_node(node, 2, "-n", 2 - node, "--stats", "stats.json", ONE_EPOCH,
                                     "leave-on-cue", prefix=["env", "--chdir", self.folder])
                     for node in (0, 1)]
        pids = pids_on_cue(launchers[0].lines(4) + launchers[1].lines(2))
        # Rank 2 can't hand in its account, and rank 1 keeps the writer waiting.
        for rank in (1, 2):
            os.kill(pids[rank], signal.SIGSTOP)
        for rank in (0, 1):
            (self.folder / f"leave{rank}").touch()
        time.sleep(0.5)
        os.kill(pids[2], signal.SIGKILL)
        wait_until((self.folder / "stats.json").exists, "the statistics are written")
        # No launcher has added to it yet, and one that is not `relay run` never will.
        stats = json.loads((self.folder / "stats.json").read_text())
        self.assertEqual((stats["outcome"], stats["failures"][0]["lost"]), ("failed", [2]))
        os.kill(pids[1], signal.SIGCONT)
        launchers[0].finish()
        failure = json.loads((self.folder / "stats.json").read_text())["failures"][0]
        self.assertEqual(failure["lost"], [2])

    def test_so_is_one_that_only_the_launcher_of_another_host_sees(self):
        for how in ("crash-at-exit", "leave-and-crash"):
            with self.subTest(how=how):
                self.port = reserve_port(self)
                here, _ = folders = [self.folder / f"{how}{node}" for node in (0, 1)]
                for folder in folders:
                    folder.mkdir()
                script = f'[ $RELAY_RANK = 1 ] && exec "$0" {how}; exec "$0" leave-on-cue'
                launchers = [self.start_node(node, 2, "-n", 1, "--stats", "stats.json", "sh", "-c",
                                             script, ONE_EPOCH, prefix=["env", "--chdir", folder],
                                             RELAY_JOB_NAME="endings")
                             for node, folder in enumerate(folders)]
                launchers[1].wait_for_error("rank 1")
                time.sleep(0.5)
                (here / "leave0").touch()
                launchers[0].finish()
                self.assertEqual(launchers[1].finish(), 128 + signal.SIGKILL)
                stats = json.loads((here / "stats.json").read_text())
                self.assertEqual([failure["lost"] for failure in stats["failures"]], [[1]])
                self.assertEqual(stats["outcome"], "failed")

    def test_a_writer_that_left_early_is_in_the_next_edition(self):
        launcher, pids = self.start_on_cue("abort-on-cue")
        path = self.folder / "stats.json"
        (self.folder / "leave0").touch()
        wait_until(lambda: not is_alive(pids[0]), "rank 0 has written the file and ended")
        path.unlink()
        (self.folder / "leave1").touch()
        wait_until(lambda: not is_alive(pids[1]), "rank 1 has aborted")
        launcher.wait_for_error("rank 1")
        (self.folder / "leave2").touch()
        launcher.finish()
        stats = json.loads(path.read_text())
        self.assertEqual((stats["outcome"], stats["processes"][0]["reported"]), ("failed", True))
        self.assertNotIn(0, stats["failures"][0]["lost"])

    def start_on_cue(self, how):
        """Rank 1 ends so, and the rest leave."""
        script = f'cd $1; [ $RELAY_RANK = 1 ] && exec "$0" {how}; exec "$0" leave-on-cue'
        launcher = self.start("-n", 3, "--stats", "stats.json", "sh", "-c", script, ONE_EPOCH,
                              self.folder)
        return launcher, pids_on_cue(launcher.lines(6))

    def wait_of_the_writer_beside_a_paused_rank(self):
        for file in self.folder.iterdir():
            file.unlink()
        launcher, pids = self.start_on_cue("leave-on-cue")
        os.kill(pids[2], signal.SIGSTOP)
        start = time.monotonic()
        for rank in range(3):
            (self.folder / f"leave{rank}").touch()
            time.sleep(0.3)
        wait_until((self.folder / "stats.json").exists, "the statistics are written")
        wait = time.monotonic() - start
        os.kill(pids[2], signal.SIGCONT)
        self.assertEqual(launcher.finish(), 0)
        return wait

    def test_a_paused_rank_is_given_up_in_time_if_another_has_handed_in(self):
        # Load can only add to the 5 s, so the shortest wait tells.
        self.assertTrue(any(self.wait_of_the_writer_beside_a_paused_rank() < 6 for _ in range(8)))

    def test_a_crash_is_not_blamed_on_those_that_had_left(self):
        launcher, pids = self.start_on_cue("leave-on-cue")
        (self.folder / "leave2").touch()
        wait_until(lambda: not is_alive(pids[2]), "rank 2 has left")
        os.kill(pids[1], signal.SIGKILL)
        wait_until(lambda: len(launcher.children()) == 1, "rank 1 has ended")
        launcher.wait_for_error("rank 1")
        time.sleep(0.5)
        (self.folder / "leave0").touch()
        launcher.finish()
        failure = json.loads((self.folder / "stats.json").read_text())["failures"][0]
        self.assertEqual(failure["lost"], [1])
        self.assertIn("lost rank 1 ", failure["message"])

    def test_a_crash_while_the_writer_collects_costs_no_other_account(self):
        launcher, pids = self.start_on_cue("leave-on-cue")
        (self.folder / "leave0").touch()
        time.sleep(0.3)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pids[0], signal.SIGSTOP)
        os.kill(pids[1], signal.SIGKILL)
        for step in (lambda: (self.folder / "leave2").touch(),
                     lambda: os.kill(pids[0], signal.SIGCONT)):
            time.sleep(0.7)
            with contextlib.suppress(ProcessLookupError):
                step()
        launcher.finish()
        stats = json.loads((self.folder / "stats.json").read_text())
        self.assertEqual([stats["processes"][rank]["reported"] for rank in (0, 2)], [True, True])
        self.assertEqual(stats["failures"][0]["lost"], [1])

    def test_an_exit_while_the_writer_collects_costs_no_other_account(self):
        launcher, pids = self.start_on_cue("exit-on-cue")
        (self.folder / "leave0").touch()
        time.sleep(0.3)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pids[0], signal.SIGSTOP)
            for rank in (1, 2):
                (self.folder / f"leave{rank}").touch()
                time.sleep(0.5)
            os.kill(pids[0], signal.SIGCONT)
        for rank in (1, 2):
            (self.folder / f"leave{rank}").touch()
        self.assertEqual(launcher.finish(), 0)
        rows = json.loads((self.folder / "stats.json").read_text())["processes"]
        self.assertEqual([rows[rank]["reported"] for rank in (0, 2)], [True, True])


class EarlierFile(LauncherTest):
    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats.json"
        self.start("-n", 1, "--stats", self.path, ONE_EPOCH).finish()

    def test_it_does_not_pass_for_that_of_a_job_that_wrote_none(self):
        before = self.path.read_text()
        for command in ([ONE_EPOCH, "hang-after"], [ONE_EPOCH, "exit-after"], ["false"]):
            launcher = self.start("-n", 2, "--stats", self.path, *command)
            if "hang-after" in command:
                launcher.lines(2)
                launcher.process.terminate()
            launcher.finish()
            self.assertIn("statistics of an earlier job", launcher.errors)
            self.assertEqual(self.path.read_text(), before)

    def test_nothing_is_said_once_it_is_replaced(self):
        for how in ("end", "abort-within"):
            launcher = self.start("-n", 2, "--stats", self.path, ONE_EPOCH, how)
            launcher.finish()
            self.assertNotIn("earlier job", launcher.errors)

    def test_nor_if_a_healthy_job_writes_on_another_host(self):
        launchers = [self.start_node(node, 2, "-n", 1, "--stats", path, ONE_EPOCH,
                                     RELAY_JOB_NAME="two")
                     for node, path in enumerate((self.folder / "other.json", self.path))]
        self.assertEqual([(each.finish(), each.errors) for each in launchers], [(0, "")] * 2)


class Fifo(LauncherTest):
    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats"
        os.mkfifo(self.path)

    def test_one_without_a_reader_does_not_keep_the_job_from_ending(self):
        launcher = self.start("-n", 2, "--stats", self.path, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 0)
        self.assertIn("nobody reads the FIFO", launcher.errors)

    def test_a_reader_gets_the_statistics(self):
        launcher = self.start("-n", 2, "--stats", self.path, ONE_EPOCH)
        self.assertEqual(json.loads(self.path.read_text())["outcome"], "done")
        self.assertEqual((launcher.finish(), launcher.errors), (0, ""))


class LastCounts(LauncherTest):
    def assert_exact(self, ending, size, *how):
        path = self.folder / f"{ending}{size}.json"
        launcher = self.start("-n", size, "--stats", path, "env", f"AFTER_TRAFFIC={ending}",
                              ONE_EPOCH, *how)
        counts = sorted(launcher.lines(size))
        wait_until(path.exists, "the statistics are written")
        rows = json.loads(path.read_text())["processes"]
        self.assertEqual([f"{row['rank']} {row['pushed']} {row['delivered']}" for row in rows],
                         counts)

    def test_they_are_exact_though_no_advance_follows(self):
        for ending in ("return", "abort", "leave", "replace"):
            with self.subTest(ending=ending):
                self.assert_exact(ending, 1)

    def test_also_if_one_that_has_aborted_is_asked_for_them(self):
        self.assert_exact("abort", 2, "hang", 1)


class LostHolder(LauncherTest):
    """The process that has the others' accounts does not write the last edition."""

    def start_ranks(self, *hosts, path="stats.json"):
        """For each host, how each of its ranks ends. No host shares another's folder."""
        hows = [how for host in hosts for how in host]
        script = 'shift $RELAY_RANK; exec "$0" $1'
        self.homes, self.launchers, lines = [], [], []
        for node, host in enumerate(hosts):
            home = self.folder / str(node)
            home.mkdir()
            self.homes += [home] * len(host)
            self.launchers.append(self.start_node(
                node, len(hosts), "-n", len(host), "--stats", path, "sh", "-c", script,
                ONE_EPOCH, *hows, prefix=["env", "--chdir", home], RELAY_JOB_NAME="holder"))
        for launcher, host in zip(self.launchers, hosts):
            lines += launcher.lines(2 * len(host))
        self.pids = pids_on_cue(lines)

    def end(self, *ranks):
        for rank in ranks:
            (self.homes[rank] / f"leave{rank}").touch()
            wait_until(lambda: not is_alive(self.pids[rank]), f"rank {rank} has ended")

    def end_hosts(self, *nodes):
        for node in nodes:
            self.assertEqual(self.launchers[node].finish(), 0)

    def crash(self, rank):
        os.kill(self.pids[rank], signal.SIGKILL)
        self.launchers[0].wait_for_error(f"rank {rank}")

    def assert_ends(self, exit_code, outcome, reported):
        self.assertEqual(self.launchers[0].finish(), exit_code, self.launchers[0].errors)
        stats = json.loads((self.homes[0] / "stats.json").read_text())
        self.assertEqual(stats["outcome"], outcome)
        self.assertEqual(stats["program"], os.path.basename(ONE_EPOCH))
        self.assertEqual([row["rank"] for row in stats["processes"] if row["reported"]], reported)
        return stats

    def test_the_next_writer_has_what_one_that_crashed_was_handed(self):
        self.start_ranks(["leave-on-cue"] * 2, ["leave-on-cue"])
        self.end(2)
        self.crash(0)
        self.end(1)
        self.assert_ends(128 + signal.SIGKILL, "failed", [1, 2])

    def test_and_what_an_early_writer_was_handed_or_asked_for(self):
        self.start_ranks(["leave-on-cue", "abort-on-cue", "leave-on-cue", "leave-on-cue"],
                         ["leave-on-cue"])
        self.end(4, 0, 3, 1)
        self.launchers[0].wait_for_error("rank 1")
        self.end(2)
        self.assert_ends(1, "failed", [0, 2, 3, 4])

    def reported_on_host_of(self, rank):
        rows = json.loads((self.homes[rank] / "stats.json").read_text())["processes"]
        return [row["rank"] for row in rows if row["reported"]]

    def await_accounts_on(self, node):
        """A launcher may stay for its vote, so its end can't be awaited."""
        def has_any():
            for path in Path(f"/proc/{self.launchers[node].pid}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if "relay-accounts" in os.readlink(path) and path.stat().st_size > 0:
                        return True
            return False

        wait_until(has_any, f"host {node} has an account")

    def test_its_launcher_passes_that_on_from_host_to_host(self):
        self.start_ranks(["exit-on-cue", "leave-on-cue"], ["exit-on-cue"], ["leave-on-cue"])
        self.end(1, 0)
        self.await_accounts_on(1)
        self.end(2)
        self.await_accounts_on(2)
        self.end(3)
        self.assertEqual(self.reported_on_host_of(3), [1, 3])

    def test_and_an_early_writers_accounts_for_one_that_fails_later(self):
        self.start_ranks(["leave-on-cue"] * 2, ["abort-on-cue", "leave-on-cue"])
        self.end(1, 0)
        self.end_hosts(0)
        self.end(2)
        self.launchers[1].wait_for_error("rank 2")
        self.end(3)
        self.assertEqual(self.reported_on_host_of(3), [0, 1, 3])

    def test_which_make_no_second_file_if_nothing_fails(self):
        self.start_ranks(["leave-on-cue"], ["leave-on-cue"])
        self.end(0)
        self.end_hosts(0)
        self.end(1)
        self.end_hosts(1)
        self.assertFalse((self.homes[1] / "stats.json").exists())

    def test_the_launcher_writes_if_the_last_calls_exit(self):
        self.start_ranks(["exit-on-cue", "leave-on-cue"], ["leave-on-cue"])
        self.end(1, 2)
        self.end_hosts(1)
        self.end(0)
        self.assertEqual(self.assert_ends(0, "done", [1, 2])["failures"], [])
        self.assertFalse((self.homes[2] / "stats.json").exists())

    def test_or_crashes(self):
        self.start_ranks(["leave-on-cue"] * 3)
        self.end(1, 2)
        self.crash(0)
        stats = self.assert_ends(128 + signal.SIGKILL, "failed", [1, 2])
        self.assertEqual([failure["lost"] for failure in stats["failures"]], [[0]])

    def test_it_knows_of_an_abort_elsewhere(self):
        self.start_ranks(["exit-on-cue", "leave-on-cue"], ["abort-on-cue"])
        self.end(1)
        (self.homes[2] / "leave2").touch()
        self.launchers[1].wait_for_error("rank 2")
        self.end(0)
        self.assert_ends(0, "failed", [1])

    def test_and_adds_that_to_an_early_writers_file_once_nobody_can_regroup(self):
        self.start_ranks(["leave-on-cue", "exit-on-cue"], ["abort-on-cue"])
        self.end(0, 2)
        self.launchers[1].wait_for_error("rank 2")
        self.end(1)
        self.assert_ends(0, "failed", [0, 1, 2])

    def test_even_if_that_process_quits_with_zero(self):
        self.start_ranks(["leave-on-cue", "exit-on-cue"], ["abort-and-quit-on-cue"])
        self.end(0, 2)
        self.launchers[1].wait_for_error("rank 2")
        self.end(1)
        self.assert_ends(0, "failed", [0, 1, 2])

    def test_it_gives_no_outcome_while_a_member_elsewhere_may_yet_fail(self):
        self.start_ranks(["exit-on-cue", "leave-on-cue"], ["abort-on-cue"], ["leave-on-cue"])
        self.end(1, 0)
        time.sleep(0.5)
        self.end(2, 3)
        self.launchers[0].finish()
        path = self.homes[0] / "stats.json"
        self.assertFalse(path.exists() and json.loads(path.read_text())["outcome"] == "done")

    def test_a_paused_writer_that_wakes_on_another_host_does_not_spoil_a_fuller_file(self):
        shared = self.folder / "stats.json"
        self.start_ranks(["leave-on-cue"], ["leave-on-cue"] * 2, path=shared)
        os.kill(self.pids[0], signal.SIGSTOP)
        (self.homes[2] / "leave2").touch()
        self.end(1, 2)
        # Until then, its launcher tries to give rank 0 the accounts for a whole file.
        self.end_hosts(1)
        before = shared.read_text()
        os.kill(self.pids[0], signal.SIGCONT)
        self.end(0)
        self.end_hosts(0, 1)
        self.assertEqual(shared.read_text(), before)

    def test_the_launcher_writes_nothing_for_another_user(self):
        # It may read the build, wherever that is, and write only what anybody may.
        nobody = ["setpriv", "--reuid=65534", "--inh-caps=+dac_read_search",
                  "--ambient-caps=+dac_read_search", "--pdeathsig=keep"]
        probe = subprocess.run(["env", *nobody, "true"], capture_output=True)
        if os.geteuid() != 0 or probe.returncode != 0:
            self.skipTest("it takes root to be another user")
        self.folder.chmod(0o755)
        launcher = self.start("-n", 2, *nobody, "env", f"RELAY_STATS={self.folder}/stats.json",
                              "sh", "-pc", 'shift $RELAY_RANK; exec "$0" $1', ONE_EPOCH,
                              "exit-on-cue", "leave-on-cue", prefix=["env", "--chdir", self.folder],
                              ASAN_OPTIONS="detect_leaks=0")
        self.pids, self.homes = pids_on_cue(launcher.lines(4)), [self.folder] * 2
        self.end(1, 0)
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        self.assertFalse((self.folder / "stats.json").exists())

    def test_the_launcher_does_not_write_again_what_a_script_has_moved(self):
        script = 'cd $1; "$0" && { [ $RELAY_RANK != 0 ] || mv stats.json moved.json; }'
        launcher = self.start("-n", 2, "--stats", "stats.json", "sh", "-c", script, ONE_EPOCH,
                              self.folder)
        self.assertEqual(launcher.finish(), 0)
        self.assertEqual([path.name for path in self.folder.glob("*.json")], ["moved.json"])


class PassingMember(LauncherTest):
    """A replacement joins and leaves, and the rank that took its account crashes."""

    def assert_it_is_reported(self, end):
        path = self.folder / "stats.json"
        launcher = self.start("-n", 3, "--restart", "--max-restarts", 1, "--stats", path,
                              *self.obedient_puppet)
        holder, last, dead = launcher.events("joined", 3)
        self.kill([dead])
        [passing] = launcher.events("joined", 1)
        self.regroup({launcher: [holder, last, passing]}, 1, [passing])
        self.order(launcher, [passing], "leave")
        self.order(launcher, [passing], "exit 0")
        self.kill([holder])
        self.kill(launcher.events("joined", 1))
        self.regroup({launcher: [last]}, 2)
        end(launcher, last)
        launcher.finish()
        rows = json.loads(path.read_text())["processes"]
        self.assertEqual([row["reported"] for row in rows if row["rank"] == 2], [False, True])

    def test_the_last_writer_has_it(self):
        self.assert_it_is_reported(lambda launcher, last: self.order(launcher, [last], "exit 0"))

    def test_so_has_the_launcher(self):
        def end(launcher, last):
            self.kill([last])

        self.assert_it_is_reported(end)


class NewWriter(LauncherTest):
    """The last rank goes, rank 0 is replaced later, and its replacement writes the file."""

    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats.json"

    def assert_rows(self, ranks, reported):
        rows = json.loads(self.path.read_text())["processes"]
        self.assertEqual([row["rank"] for row in rows], ranks)
        self.assertEqual([row["rank"] for row in rows if row["reported"]], reported)

    def test_its_launcher_tells_it_who_had_gone_even_if_no_first_member_is_left(self):
        launcher = self.start("-n", 3, "--restart", "--stats", self.path, *self.obedient_puppet)
        *members, leaver = launcher.events("joined", 3)
        self.order(launcher, [leaver], "leave")
        self.order(launcher, [leaver], "exit 0")
        self.regroup({launcher: members}, 1)
        for generation, rank in enumerate([1, 0], 2):
            self.kill([members[rank]])
            [members[rank]] = launcher.events("joined", 1)
            self.regroup({launcher: members}, generation, [members[rank]])
        self.order(launcher, members, "exit 0")
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        self.assert_rows([0, 1, 2, 1, 0], [2, 1, 0])

    def replace_the_first_launcher(self):
        def start(node, count):
            return self.start_node(node, 3, "-n", count, "--stats", self.path,
                                   *self.obedient_puppet)

        first, second, third = start(0, 1), start(1, 1), start(2, 2)
        nodes = {each: each.events("joined", 1) for each in (first, second)}
        survivor, dead = third.events("joined", 2)
        nodes[third] = [survivor]
        self.kill([dead])
        self.regroup(nodes, 1)
        first.process.kill()
        first.finish()
        del nodes[first]
        late = start(0, 1)
        nodes[late] = late.events("joined", 1)
        self.regroup(nodes, 2, nodes[late])
        return nodes, late

    def test_if_its_launcher_is_new_too_the_others_tell_it_as_they_leave(self):
        nodes, _ = self.replace_the_first_launcher()
        for launcher, puppets in nodes.items():
            self.order(launcher, puppets, "leave")
        self.assert_rows([0, 1, 2, 3, 0], [1, 2, 0])

    def test_or_as_it_asks_for_their_accounts(self):
        nodes, late = self.replace_the_first_launcher()
        self.order(late, nodes[late], "leave")
        self.assert_rows([0, 1, 2, 3, 0], [1, 2, 0])


class EarlierGeneration(LauncherTest):
    def test_the_launcher_replaces_the_file_of_a_failure_that_a_regroup_made_up_for(self):
        path = self.folder / "stats.json"
        script = ('case $RELAY_RANK in 0) exec "$0";; 3) exec "$0" crash-within;; esac; '
                  'export REGROUP=minority; [ $RELAY_RANK = 1 ] && exec "$0" exit-on-cue; '
                  'exec "$0" leave-on-cue')
        launcher = self.start("-n", 4, "--stats", path, "sh", "-c", script, ONE_EPOCH,
                              prefix=["env", "--chdir", self.folder])
        pids = pids_on_cue(launcher.lines(4))
        wait_until(path.exists, "rank 0 has written")
        for rank in (1, 0):
            (self.folder / f"leave{rank}").touch()
            wait_until(lambda: not is_alive(pids[rank]), f"rank {rank} has ended")
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        stats = json.loads(path.read_text())
        self.assertEqual((stats["outcome"], stats["generation"]), ("done", 1))

    def test_and_keeps_a_failure_that_the_first_writer_had_only_from_others(self):
        path = self.folder / "stats.json"
        launcher = self.start("-n", 4, "--stats", path, *self.obedient_puppet)
        writer, dead, *survivors = launcher.events("joined", 4)
        # The writer has taken its own account by the kill, and asks for the rest a second later.
        self.send_order([writer], "leave")
        time.sleep(0.2)
        self.kill([dead])
        launcher.events("obeyed", 1)
        before = json.loads(path.read_text())["failures"]
        self.regroup({launcher: survivors}, 1)
        self.kill([writer, *survivors])
        launcher.finish()
        after = json.loads(path.read_text())["failures"]
        self.assertEqual(values(after[:len(before)], "lost"), values(before, "lost"))

    def test_but_not_with_the_few_accounts_of_one_host_among_several(self):
        path = self.folder / "stats.json"
        script = ('case $RELAY_RANK in 0) exec "$0";; 1) exec "$0" leave-on-cue;; '
                  '3) exec "$0" crash-within;; esac; REGROUP=minority exec "$0" exit-on-cue')
        launchers = [self.start_node(node, 2, "-n", count, "--stats", path, "sh", "-c", script,
                                     ONE_EPOCH, prefix=["env", "--chdir", self.folder])
                     for node, count in enumerate((1, 3))]
        launchers[1].lines(2)
        wait_until(path.exists, "rank 0 has written")
        before = [row["reported"] for row in json.loads(path.read_text())["processes"]]
        (self.folder / "leave0").touch()
        for launcher in launchers:
            launcher.finish()
        after = [row["reported"] for row in json.loads(path.read_text())["processes"]]
        self.assertEqual((before[0], after[0]), (True, True))


class LateWriter(LauncherTest):
    """Rank 0 is paused while ranks 2 and 3 leave, so that they turn to rank 1."""

    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats.json"
        self.launcher = self.start("-n", 4, "--stats", self.path, ONE_EPOCH, "leave-on-cue",
                                   prefix=["env", "--chdir", self.folder])
        self.pids = pids_on_cue(self.launcher.lines(8))
        os.kill(self.pids[0], signal.SIGSTOP)

    def leave(self, *ranks):
        for rank in ranks:
            (self.folder / f"leave{rank}").touch()
        wait_until(lambda: not any(is_alive(self.pids[rank]) for rank in ranks), "they left")

    def assert_all_have_reported(self):
        self.assertEqual(self.launcher.finish(), 0)
        rows = json.loads(self.path.read_text())["processes"]
        self.assertEqual([row["reported"] for row in rows], [True] * 4)

    def assert_all_report_if_it_wakes_and_these_leave(self, *ranks):
        self.leave(2, 3)
        os.kill(self.pids[0], signal.SIGCONT)
        for rank in ranks:
            self.leave(rank)
        self.assert_all_have_reported()

    def test_it_is_handed_what_its_deputy_took(self):
        self.assert_all_report_if_it_wakes_and_these_leave(1, 0)

    def test_or_asks_for_it(self):
        self.assert_all_report_if_it_wakes_and_these_leave(0, 1)


class EndlessTimeouts(LauncherTest):
    def test_the_longest_that_a_program_can_give_are_taken(self):
        launchers = [self.start_node(node, 2, "-n", 2, ONE_EPOCH, "endless-timeouts")
                     for node in range(2)]
        self.assertEqual([(each.finish(), each.errors) for each in launchers], [(0, "")] * 2)

    def test_the_longest_wait_for_a_replacement_is_a_wait(self):
        held = ('mkdir "$1/began$RELAY_RANK" || until [ -e "$1/cue" ]; do sleep 0.05; done; '
                'exec "$0" "$1"')
        launcher = self.start("-n", 2, "--restart", "sh", "-c", held, *self.obedient_puppet)
        survivor, dead = launcher.events("joined", 2)
        self.kill([dead])
        self.order(launcher, [survivor], "await-failure")
        self.order(launcher, [survivor], "regroup -1 0")
        time.sleep(1)  # With no wait, it would have gone on alone by now.
        (self.folder / "cue").touch()
        # The replacement may print that it has joined before or after this.
        events = (json.loads(launcher.lines(1)[0]) for _ in range(3))
        regrouped = next(event for event in events if event["pid"] == survivor["pid"])
        self.assertEqual((regrouped["event"], len(regrouped["members"])), ("regrouped", 2))


class SlowRank(LauncherTest):
    def test_it_is_told_of_no_loss_if_the_jobs_last_act_is_to_make_a_conveyor(self):
        # Those that are not its neighbours leave without waiting for it. Several tries, so that a
        # loaded machine does not hide that.
        for _ in range(10):
            launcher = self.start("-n", 16, "--emulate-nodes", 4, ONE_EPOCH, "only-make", 0,
                                  RELAY_HOPS="3")
            self.assertEqual(launcher.finish(), 0)


class HungProcesses(LauncherTest):
    def test_one_that_was_named_lost_is_ended_with_the_job(self):
        command = ["--pause-limit", 5, ONE_EPOCH, "hang", 2]
        regrouping = self.start("-n", 3, *command, REGROUP="1")
        giving_up = self.start("-n", 3, *command)
        others, alone = [self.start_node(node, 2, "-n", 2 - node, *command, REGROUP="minority")
                         for node in range(2)]
        self.assertEqual([each.finish() for each in (regrouping, giving_up, others, alone)],
                         [0, 3, 0, 128 + signal.SIGTERM])
        for launcher in (regrouping, giving_up, alone):
            self.assertRegex(launcher.errors, "sending SIGTERM to rank 2 on .* named lost")

    def test_so_is_one_that_hangs_in_a_job_that_another_aborted(self):
        script = '[ $RELAY_RANK = 1 ] && exec "$0" hang; exec "$0" abort-within'
        launcher = self.start("-n", 2, "--pause-limit", 5, "sh", "-c", script, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 1)
        self.assertIn("sending SIGTERM to rank 1", launcher.errors)

    def test_so_are_those_on_other_hosts_whatever_failed_the_job(self):
        script = '[ $RELAY_RANK -ge 2 ] && exec "$0" hang; exec "$0" $1 0'
        jobs = []
        for failure in ("abort-within", "crash-within"):
            self.port = reserve_port(self)
            jobs.append([self.start_node(node, 3, "-n", count, "--pause-limit", 5, "sh", "-c",
                                         script, ONE_EPOCH, failure)
                         for node, count in enumerate((2, 1, 1))])
        for launchers in jobs:
            for launcher in launchers:
                self.assertNotEqual(launcher.finish(), 0)
            for launcher in launchers[1:]:
                self.assertIn("sending SIGTERM to rank", launcher.errors)

    def test_one_that_asks_for_the_verdict_of_its_abort_is_waiting_and_not_paused(self):
        paused, other = [self.start_node(node, 2, "-n", 1, "--pause-limit", 5, "sh", "-c",
                                         f'cd {self.folder}; exec "$0" abort-and-quit-on-cue',
                                         ONE_EPOCH) for node in range(2)]
        paused.lines(2)
        aborter = int(other.lines(2)[1].split()[1])
        # The verdict needs its vote, and only a process that waits has the limit applied.
        os.kill(paused.pid, signal.SIGSTOP)
        (self.folder / "leave1").touch()
        wait_until(lambda: not is_alive(aborter), "it has had the verdict")


class BusySurvivor(LauncherTest):
    def stopped(self, launcher, count):
        def look():
            return [pid for pid in launcher.children() if state_of(pid) == "T"]
        wait_until(lambda: len(look()) == count, "they have stopped")
        return look()

    def check_that_it_finishes(self, launcher, survivor):
        self.assertNotIn("SIGTERM", launcher.errors)
        os.kill(survivor, signal.SIGCONT)
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["done"]))

    def test_crashes_of_ranks_that_saw_no_failure_do_not_end_it(self):
        launcher = self.start("-n", 3, "--pause-limit", 5, ONE_EPOCH, "stop-within", REGROUP="1")
        survivor, *others = self.stopped(launcher, 3)
        for pid in others:
            os.kill(pid, signal.SIGKILL)
            time.sleep(2)
        # Until the pause limit and the 10 s for a hung process have passed.
        time.sleep(13)
        self.check_that_it_finishes(launcher, survivor)

    def test_nor_does_the_crash_of_one_that_waits_to_regroup(self):
        script = '[ $RELAY_RANK = 2 ] && exec "$0"; exec "$0" stop-within'
        launcher = self.start("-n", 3, "--pause-limit", 10, "sh", "-c", script, ONE_EPOCH,
                              REGROUP="1")
        survivor, first = self.stopped(launcher, 2)
        running = set(launcher.children()) - {survivor, first}
        os.kill(first, signal.SIGKILL)
        time.sleep(2)
        os.kill(*running, signal.SIGKILL)
        time.sleep(20)
        self.check_that_it_finishes(launcher, survivor)

    def test_nor_does_the_crash_on_another_host_of_one_that_was_told(self):
        script = '[ $RELAY_RANK = 2 ] && exec "$0" crash-when-told; exec "$0" stop-within'
        launchers = [self.start_node(node, 2, "-n", 1 + node, "--pause-limit", 10, "sh", "-c",
                                     script, ONE_EPOCH, REGROUP="1") for node in (0, 1)]
        survivor, = self.stopped(launchers[0], 1)
        os.kill(*self.stopped(launchers[1], 1), signal.SIGKILL)
        time.sleep(22)
        self.check_that_it_finishes(launchers[0], survivor)

    def test_nor_if_that_is_by_a_failed_assertion_or_a_handler_that_quits(self):
        script = 'ulimit -c 0; [ $RELAY_RANK = 2 ] && exec "$0" $1; exec "$0" stop-within'
        jobs = []
        for end in ("abort-when-told", "quit-when-told"):
            self.port = reserve_port(self)
            first, second = [self.start_node(node, 2, "-n", 1 + node, "--pause-limit", 10, "sh",
                                             "-c", script, ONE_EPOCH, end, REGROUP="1")
                             for node in (0, 1)]
            jobs.append((first, *self.stopped(first, 1)))
            os.kill(*self.stopped(second, 1), signal.SIGKILL)
        time.sleep(22)
        for launcher, survivor in jobs:
            self.check_that_it_finishes(launcher, survivor)


class ReusedId(LauncherTest):
    def test_a_stranger_with_the_id_of_a_rank_that_left_a_daemon_is_left_alone(self):
        alone = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if subprocess.run([*alone, "sh", "-c", "echo 9 >/proc/sys/kernel/ns_last_pid"],
                          stderr=subprocess.DEVNULL).returncode != 0:
            self.skipTest("it needs a PID namespace of its own")
        rank = """"$0"; if [ $RELAY_RANK = 0 ]; then read line <cue; else
                  setsid sleep 99 >/dev/null 2>&1 & echo $$ $! >ids; fi"""
        script = """mkfifo cue ids; "$@" & launcher=$!
            read rank daemon <ids
            while kill -0 $rank || kill -0 -$rank; do sleep 0.1; done 2>/dev/null
            echo $((rank - 1)) >/proc/sys/kernel/ns_last_pid
            setsid tail -f /dev/null & stranger=$!
            until kill -0 -$stranger; do sleep 0.1; done 2>/dev/null
            echo >cue; wait $launcher; code=$?
            kill $stranger; wait $stranger; echo $code $? $((stranger - rank))"""
        launcher = self.start("-n", 2, "--exit-timeout", 3, "sh", "-c", rank, ONE_EPOCH,
                              prefix=["env", "--chdir", self.folder, *alone, "sh", "-c", script, "-"])
        launcher.finish()
        self.assertEqual(launcher.remaining_lines(), ["done", "done", "1 143 0"], launcher.errors)


class UnusedSpares(LauncherTest):
    def test_one_that_dies_of_not_being_admitted_is_not_restarted(self):
        # The member has left the job by the time that its wrapper sleeps.
        script = 'ulimit -c 0; [ $RELAY_RANK = 1 ] && exec "$0"; "$0" slow; sleep 2'
        launcher = self.start("-n", 1, "--spares", 1, "--restart", "sh", "-c", script, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 0)
        self.assertIn("not admitted", launcher.errors)
        self.assertNotIn("restarting", launcher.errors)


if __name__ == "__main__":
    unittest.main()
