"""Signals, the terminal, and leaving nothing behind."""

import contextlib
import os
import pty
import signal
import sys
import unittest
from pathlib import Path

from harness import PUPPET, RELAY, LauncherTest, values
from programs import PATIENCE_S, clean_environment, is_alive, state_of, wait_until

# Prints the number and the sender of every signal that it gets.
SIGNAL_PRINTER = """
import os, signal
wanted = {1, 2, 3, 10, 12, 15}
signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
os.write(1, b"ready\\n")
while True:
    info = signal.sigwaitinfo(wanted)
    os.write(1, b"%d %d\\n" % (info.si_signo, info.si_pid))
"""


def ties_of(pid):
    """The pipes and sockets from which a process has asked for a signal."""
    for info in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It was closed just now.
            if int(info.read_text().split("flags:")[1].split()[0], 8) & os.O_ASYNC:
                yield os.readlink(f"/proc/{pid}/fd/{info.name}")


class Signals(LauncherTest):
    def test_each_arrives_once_even_if_sent_to_the_launchers_group(self):
        launcher = self.start("-n", 2, sys.executable, "-c", SIGNAL_PRINTER)
        launcher.lines(2)
        for number in (1, 2, 3, 10, 12, 15):
            for send in (os.kill, os.killpg):
                send(launcher.pid, number)
                self.assertEqual(launcher.lines(2), [f"{number} {launcher.pid}"] * 2)
        launcher.process.kill()
        self.assertEqual(launcher.remaining_lines(), [])

    def test_termination_ends_stopped_children_too_and_restarts_none(self):
        launcher = self.start("-n", 2, "--restart", *self.obedient_puppet)
        stopped = launcher.events("joined", 2)[0]["pid"]
        os.kill(stopped, signal.SIGSTOP)
        wait_until(lambda: state_of(stopped) == "T", "it has stopped")
        launcher.process.terminate()
        self.assertEqual((launcher.finish(), launcher.errors), (128 + signal.SIGTERM, ""))

    def test_termination_ends_a_launcher_that_waits_for_others(self):
        launcher = self.start_node(0, 2, "-n", 1, "true")
        self.start_node(1, 3, "-n", 1, "true").finish()
        launcher.process.terminate()
        self.assertEqual(launcher.finish(), 128 + signal.SIGTERM)

    def test_suspending_the_launcher_suspends_the_job_until_it_continues(self):
        launcher = self.start("-n", 2, *self.obedient_puppet)
        joined = launcher.events("joined", 2)
        everyone = [launcher.pid, *values(joined, "pid")]
        os.kill(launcher.pid, signal.SIGTSTP)
        wait_until(lambda: all(state_of(pid) == "T" for pid in everyone), "all have stopped")
        os.kill(launcher.pid, signal.SIGCONT)
        self.order(launcher, joined, "exit 0")
        self.assertEqual((launcher.finish(), launcher.errors), (0, ""))

    def test_rank_0_reads_and_writes_a_terminal(self):
        script = '[ $RELAY_RANK = 1 ] || { read word && [ -t 1 ] && [ "$word" = hello ]; }'
        script += f' && exec {PUPPET}'
        pid, terminal = pty.fork()
        if pid == 0:
            signal.alarm(PATIENCE_S)
            os.execve(RELAY, [RELAY, "run", "-n", "2", "sh", "-c", script], clean_environment())
        self.addCleanup(os.close, terminal)
        os.write(terminal, b"hello\n")
        self.assertEqual(os.waitpid(pid, 0)[1], 0)

    def test_every_rank_writes_to_a_terminal_that_stops_background_jobs(self):
        self.assert_ends_on_a_terminal('stty tostop; exec "$0" run -n 2 "$1"')

    def test_so_does_one_whose_wrapper_resets_its_signals(self):
        self.assert_ends_on_a_terminal('stty tostop; exec "$0" run -n 2 timeout 1000 "$1"')

    def assert_ends_on_a_terminal(self, script):
        pid, terminal = pty.fork()
        if pid == 0:
            signal.alarm(PATIENCE_S)
            os.execve("/bin/sh", ["sh", "-c", script, RELAY, PUPPET], clean_environment())
        self.addCleanup(os.close, terminal)
        self.assertEqual(os.waitpid(pid, 0)[1], 0)


class NothingLeftBehind(LauncherTest):
    def assert_killing_the_launcher_ends(self, launcher, pids):
        launcher.process.kill()
        wait_until(lambda: not any(map(is_alive, pids)), "nothing is left")

    def test_the_launchers_children_are_the_ranks_and_die_with_it(self):
        launcher = self.start("-n", 70, *self.obedient_puppet)
        pids = values(launcher.events("joined", 70), "pid")
        self.assertCountEqual(launcher.children(), pids)
        os.kill(pids[0], signal.SIGSTOP)
        self.assert_killing_the_launcher_ends(launcher, pids)

    def test_grandchildren_die_with_it(self):
        launcher = self.start("-n", 70, "sh", "-c", "trap '' HUP TERM; sleep 1000 & echo $!; wait")
        self.assert_killing_the_launcher_ends(launcher, launcher.lines(70))

    def test_a_member_that_left_its_process_group_dies_with_it(self):
        launcher = self.start("-n", 2, "sh", "-c", 'setsid "$@"; true', "sh", *self.obedient_puppet)
        self.assert_killing_the_launcher_ends(launcher, values(launcher.events("joined", 2), "pid"))

    def test_so_does_one_whose_wrapper_has_also_closed_its_descriptors(self):
        driver = "import subprocess, sys; subprocess.run(sys.argv[1:], start_new_session=True)"
        launcher = self.start("-n", 2, sys.executable, "-c", driver, *self.obedient_puppet)
        puppets = launcher.events("joined", 2)
        self.addCleanup(lambda: self.kill([each for each in puppets if is_alive(each["pid"])]))
        self.assert_killing_the_launcher_ends(launcher, values(puppets, "pid"))

    def test_no_two_ties_share_a_pipe_or_a_socket(self):
        """Before Linux 5.6, the first to close its end of a shared pipe would kill the other."""
        for wrapper in ('exec "$@"', 'setsid "$@"; true'):
            launcher = self.start("-n", 3, "sh", "-c", wrapper, "sh", *self.obedient_puppet)
            ties = [tie for pid in values(launcher.events("joined", 3), "pid") for tie in ties_of(pid)]
            self.assertEqual(len(ties), 6 if "setsid" in wrapper else 3)
            self.assertCountEqual(ties, set(ties))

    def test_a_wrapper_outlives_a_member_that_left_its_process_group(self):
        launcher = self.start("-n", 2, "sh", "-c", 'setsid "$0" >/dev/null; sleep 0.2; echo on', PUPPET)
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["on", "on"]))

    def test_what_a_child_leaves_running_ends_with_the_job(self):
        for then in ('"$0" >/dev/null', "true"):
            launcher = self.start("-n", 2, "--exit-timeout", 2, "sh", "-c",
                                  "sleep 1000 & echo $!; " + then, PUPPET)
            pids = launcher.lines(2)
            self.assertEqual(launcher.finish(), 1)
            for pid in pids:
                self.assertRegex(launcher.errors, f"killing what .* left running: .*process {pid} ")
            wait_until(lambda: not any(map(is_alive, pids)), "nothing is left")


if __name__ == "__main__":
    unittest.main()
