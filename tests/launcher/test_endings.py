"""An exit code of 0 means that the job finished, and that all its output was written."""

import json
import os
import signal
import subprocess
import sys
import time
import unittest

from harness import ONE_EPOCH, PUPPET, LauncherTest
from programs import is_alive, reserve_port, state_of, wait_until

# Begins a script that gives the ranks different arguments.
MIXED = "export RELAY_COMMANDS_DIFFER=1; "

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

    def test_a_pipe_does_not_hide_an_error_between_epochs(self):
        for how in (["return-3-after"], ["exit-3-after"], ["return-3-after", 2]):
            self.assert_fails("its program's exit code was not 0", *PIPED, ONE_EPOCH, *how)

    def test_the_error_of_a_fork_is_not_the_programs(self):
        launcher = self.start("-n", 1, *PIPED, ONE_EPOCH, "fork-exits-3")
        self.assertEqual((launcher.finish(), launcher.errors), (0, ""))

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

    def test_so_is_one_that_its_wrapper_put_in_another_process_group(self):
        launcher = self.start("-n", 3, "--pause-limit", 5, "sh", "-c", 'timeout 1000 "$@"; exit',
                              "sh", ONE_EPOCH, "hang", 2, REGROUP="1")
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        self.assertRegex(launcher.errors, "sending SIGTERM to rank 2 on .* named lost")

    def test_so_is_one_that_hangs_in_a_job_that_another_aborted(self):
        script = MIXED + '[ $RELAY_RANK = 1 ] && exec "$0" hang; exec "$0" abort-within'
        launcher = self.start("-n", 2, "--pause-limit", 5, "sh", "-c", script, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 1)
        self.assertIn("sending SIGTERM to rank 1", launcher.errors)

    def test_so_are_those_on_other_hosts_whatever_failed_the_job(self):
        script = MIXED + '[ $RELAY_RANK -ge 2 ] && exec "$0" hang; exec "$0" $1 0'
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

    def test_so_is_one_that_nobody_is_left_to_wait_for_once_the_regroup_is_overdue(self):
        script = MIXED + ('case $RELAY_RANK in 0) deed=crash-within;; 1) deed=crash-when-told;; '
                          '2) deed=hang;; esac; exec "$0" $deed')
        launchers = [self.start_node(node, 2, "-n", 2 - node, "--pause-limit", 5, "--timeout", 10,
                                     "sh", "-c", script, ONE_EPOCH) for node in (0, 1)]
        for launcher in launchers:
            self.assertNotEqual(launcher.finish(), 0)
        self.assertIn("sending SIGTERM to rank 2", launchers[1].errors)

    def test_even_if_it_never_came_to_the_epoch_that_the_others_died_in(self):
        script = MIXED + ('case $RELAY_RANK in 0) deed=crash-within;; 1) deed=hang-until-ended;; '
                          'esac; exec "$0" $deed')
        launchers = [self.start_node(node, 2, "-n", 1, "--pause-limit", 5, "--timeout", 10,
                                     "sh", "-c", script, ONE_EPOCH) for node in (0, 1)]
        for launcher in launchers:
            self.assertNotEqual(launcher.finish(), 0)
        self.assertIn("sending SIGTERM to rank 1", launchers[1].errors)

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
        script = MIXED + '[ $RELAY_RANK = 2 ] && exec "$0"; exec "$0" stop-within'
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
        script = MIXED + '[ $RELAY_RANK = 2 ] && exec "$0" crash-when-told; exec "$0" stop-within'
        launchers = [self.start_node(node, 2, "-n", 1 + node, "--pause-limit", 10, "sh", "-c",
                                     script, ONE_EPOCH, REGROUP="1") for node in (0, 1)]
        survivor, = self.stopped(launchers[0], 1)
        os.kill(*self.stopped(launchers[1], 1), signal.SIGKILL)
        time.sleep(22)
        self.check_that_it_finishes(launchers[0], survivor)

    def test_nor_if_that_is_by_a_failed_assertion_or_a_handler_that_quits(self):
        script = MIXED + 'ulimit -c 0; [ $RELAY_RANK = 2 ] && exec "$0" $1; exec "$0" stop-within'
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
        script = MIXED + 'ulimit -c 0; [ $RELAY_RANK = 1 ] && exec "$0"; "$0" slow; sleep 2'
        launcher = self.start("-n", 1, "--spares", 1, "--restart", "sh", "-c", script, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 0)
        self.assertIn("not admitted", launcher.errors)
        self.assertNotIn("restarting", launcher.errors)


if __name__ == "__main__":
    unittest.main()
