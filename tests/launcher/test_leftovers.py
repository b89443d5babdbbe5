"""What the ranks leave running ends in time, or is killed and named, and the job fails."""

import os
import signal
import subprocess
import sys
import unittest

from harness import ONE_EPOCH, LauncherTest
from programs import PATIENCE_S, is_alive, skip_case, wait_until

# A wait that a test would not live to see.
PATIENT = ["--exit-timeout", 10000]
# Starts its arguments in a session of their own, without its descriptors, and does not wait.
DETACH = [sys.executable, "-c",
          "import subprocess, sys; subprocess.Popen(sys.argv[1:], start_new_session=True)"]
# The same, but it stays until its input has a line.
DETACH_UNTIL_TOLD = [*DETACH[:2], DETACH[2] + "; input()"]
# Becomes a `cat` whose output is a socket that is full.
BLOCKED_CAT = """
import contextlib, os, socket
near, far = socket.socketpair()
far.set_inheritable(True)
with contextlib.suppress(BlockingIOError):
    while True: near.send(bytes(4096), socket.MSG_DONTWAIT)
os.dup2(near.fileno(), 1)
os.execlp('cat', 'cat')
"""
AS_PROCESS_1 = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]


class ScriptTest(LauncherTest):
    def start_scripts(self, scripts, *flags, prefix=()):
        """Each is a job of two in a folder of its own, where $0 is the program and $R the rank."""
        launchers = []
        for index, script in enumerate(scripts):
            folder = self.folder / str(index)
            folder.mkdir(exist_ok=True)
            launchers.append(self.start(
                "-n", 2, *flags, "bash", "-c", f"cd {folder}; R=$RELAY_RANK; mkfifo f$R; {script}",
                ONE_EPOCH, prefix=prefix))
        return launchers

    def assert_all_are_killed(self, *scripts, prefix=()):
        """finish() also shows that nothing is left, since all hold the launcher's stderr."""
        launchers = self.start_scripts(scripts, "--exit-timeout", 3, prefix=prefix)
        for script, launcher in zip(scripts, launchers):
            with self.subTest(script=script):
                self.assertEqual(launcher.finish(), 1, launcher.errors)
                self.assertIn("the job is not complete: killing", launcher.errors)


class Awaited(ScriptTest):
    def test_whatever_ends_in_time_writes_its_output(self):
        scripts = [
            '"$0" > >(sleep 4; cat >out.$R)',
            '"$0" > >(cat | (sleep 4; cat) | cat >out.$R)',
            '"$0" > >(read line; exec <&-; sleep 4; echo $line >out.$R)',
            '(cat <f$R >tmp$R; sleep 4; mv tmp$R out.$R) & "$0" >f$R',
            '"$0" > >(exec timeout 60 sh -c "sleep 4; cat >out.$R")',
            'exec > >(read line; sleep 4; echo $line >out.$R); "$0" >tmp$R; cat tmp$R',
            '(until [ -s tmp$R ]; do sleep 0.1; done; sleep 4; mv tmp$R out.$R) & "$0" >tmp$R',
            '"$0" fork-writer',
            '"$0" fork-hopping-writer',
            f'"$0" >tmp$R; {DETACH[0]} -c "{DETACH[2]}" sh -c "sleep 4; mv tmp$R out.$R"',
        ]
        for index, launcher in enumerate(self.start_scripts(scripts, *PATIENT)):
            with self.subTest(script=scripts[index]):
                self.assertEqual(launcher.process.wait(PATIENCE_S), 0, launcher.errors)
                for rank in range(2):
                    self.assertEqual((self.folder / f"{index}/out.{rank}").read_text(), "done\n")

    def test_so_does_a_fork_that_sleeps_writes_slowly_or_keeps_forking_and_ending(self):
        expected = {"fork-sleeper": ["late"], "fork-dribbler": ["more"] * 15,
                    "fork-hopper": ["late"]}
        launchers = {how: self.start("-n", 1, ONE_EPOCH, how) for how in expected}
        for how, launcher in launchers.items():
            self.assertEqual((launcher.finish(), launcher.remaining_lines()),
                             (0, ["done", *expected[how]]), launcher.errors)

    def test_a_helper_that_sleeps_for_long_is_not_taken_for_a_monitor(self):
        [launcher] = self.start_scripts(['(sleep 16; echo late) & "$0" >/dev/null'])
        self.assertEqual((launcher.finish(), launcher.remaining_lines()), (0, ["late"] * 2))
        self.assertIn("for up to 60 s", launcher.errors)

    def test_a_script_that_ends_its_monitor_succeeds(self):
        [launcher] = self.start_scripts(
            ['exec > >(sort >out.$R); sleep 1000 & monitor=$!; "$0"; kill $monitor'], *PATIENT)
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        self.assertEqual((self.folder / "0/out.1").read_text(), "done\n")

    def test_a_signal_ends_the_wait_and_is_no_success(self):
        [launcher] = self.start_scripts(['"$0" > >(sleep 1000; cat)'], *PATIENT)
        launcher.wait_for_error("Waiting for")
        launcher.process.terminate()
        self.assertEqual(launcher.finish(), 128 + signal.SIGTERM)
        self.assertIn("killing what", launcher.errors)

    def test_a_program_that_outlives_its_wrapper_answers_for_itself(self):
        for code in (0, 7):
            launcher = self.start("-n", 1, *PATIENT, *DETACH_UNTIL_TOLD, *self.obedient_puppet)
            puppets = launcher.events("joined", 1)
            self.addCleanup(self.send_order, puppets, "exit 0")
            self.order(launcher, puppets, "leave")
            print(file=launcher.process.stdin, flush=True)
            launcher.wait_for_error("Waiting for")
            self.assertTrue(is_alive(puppets[0]["pid"]))
            self.order(launcher, puppets, f"exit {code}")
            self.assertEqual(launcher.finish(), 1 if code else 0, launcher.errors)


class Killed(ScriptTest):
    def test_a_monitor_fails_the_job_whenever_it_began_and_whatever_it_does(self):
        self.assert_all_are_killed(
            'echo settings | sleep 1000 & "$0"',
            'sleep 1000 >log & "$0"',
            'sleep 1000 | cat & "$0"',
            'while :; do sleep 0.5; done >log & "$0"',
            'nice -n 19 sh -c "while :; do :; done" & "$0"',
            'sleep 1000 >log & setsid -w "$0"',
            '"$0"; sleep 1000 >out &')

    def test_so_does_a_filter_that_never_ends(self):
        self.assert_all_are_killed(
            '"$0" > >(sleep 1000; cat)',
            'exec > >(sort >out.$R); sleep 1000 & "$0"',
            'exec > >(exec tee log); timeout 1000 sleep 1000 & "$0"',
            'cat f$R >errors & "$0"',
            '"$0" > >(exec tee f$R)',
            f'"$0" > >(exec {sys.executable} -c "{BLOCKED_CAT}")')

    def test_and_what_has_left_its_group_and_its_descriptors_behind(self):
        self.assert_all_are_killed(
            '"$0" > >(exec timeout 1000 sh -c "cat >part; sleep 1000")',
            'setsid sh -c "setsid sleep 1000 & trap \'\' TERM; wait" & exec "$0"',
            f'{DETACH[0]} -c "{DETACH[2]}" env -i sleep 1000; exec "$0"')

    def test_and_what_keeps_forking_and_ending_beside_a_monitor(self):
        hopper = 'hop() { sleep 0.002; hop & }; sleep 1000 & "$0"; hop'
        self.assert_all_are_killed(hopper)

    def test_it_is_named_with_its_rank(self):
        launcher = self.start("-n", 2, "sh", "-c",
                              '"$0" >/dev/null; [ $RELAY_RANK = 0 ] && exit; '
                              'sleep 1000 & echo $!', ONE_EPOCH, RELAY_EXIT_TIMEOUT_S="3")
        [pid] = launcher.lines(1)
        self.assertEqual(launcher.finish(), 1)
        self.assertIn(f"left running: sleep (process {pid} of rank 1).", launcher.errors)
        self.assertIn("--exit-timeout", launcher.errors)

    def test_a_ranks_own_failure_keeps_its_code(self):
        [launcher] = self.start_scripts(['sleep 1000 & "$0"; exit 5'], "--exit-timeout", 0)
        self.assertEqual(launcher.finish(), 5)
        self.assertIn("killing what", launcher.errors)

    def test_a_rank_that_has_to_be_ended_fails_although_it_then_exits_with_0(self):
        others, alone = [self.start_node(node, 2, "-n", 2 - node, "--pause-limit", 5, ONE_EPOCH,
                                         "hang-until-ended", 2, REGROUP="minority",
                                         RELAY_JOB_NAME=self.folder.name) for node in range(2)]
        self.assertEqual((others.finish(), alone.finish()), (0, 1), alone.errors)
        self.assertIn("the launcher had to end it", alone.errors)

    def test_it_names_a_filter_that_it_kills_for_a_restart(self):
        launcher = self.start("-n", 2, "--restart", "bash", "-c", 'exec "$@" > >(cat; sleep 1000)',
                              "bash", *self.obedient_puppet)
        self.kill(launcher.events("joined", 2)[1:])
        launcher.wait_for_error("restarting rank 1")
        self.assertIn("killing what rank 1", launcher.errors)


class UnusualLaunchers(ScriptTest):
    DAEMON = f'"$0"; {DETACH[0]} -c "{DETACH[2]}" sleep 1000'

    def test_one_that_began_with_children_still_sees_a_daemon(self):
        self.assert_all_are_killed(self.DAEMON, prefix=["bash", "-c", 'exec "$@" > >(cat)', "-"])

    def test_it_neither_awaits_nor_kills_those_children_or_their_orphans(self):
        before = (f'cd {self.folder}; mkfifo cue; setsid sleep 1000 >/dev/null 2>&1 & echo $!; '
                  '(read go <cue; sleep 1000 >/dev/null 2>&1 & echo $!) & exec "$@"')
        launcher = self.start("-n", 1, *PATIENT, *self.obedient_puppet,
                              prefix=["sh", "-c", before, "-"])
        strangers = [int(launcher.lines(1)[0])]
        self.addCleanup(lambda: [os.kill(pid, signal.SIGKILL) for pid in strangers])
        puppets = launcher.events("joined", 1)
        (self.folder / "cue").write_text("\n")
        strangers.append(int(launcher.lines(1)[0]))
        wait_until(lambda: strangers[1] in launcher.children(), "the launcher has adopted it")
        self.order(launcher, puppets, "exit 0")
        self.assertEqual((launcher.finish(), launcher.errors), (0, ""))
        self.assertTrue(all(map(is_alive, strangers)))

    def test_process_1_sees_a_daemon_with_or_without_a_proc_of_its_own(self):
        for prefix in (AS_PROCESS_1, [*AS_PROCESS_1, "--mount-proc"]):
            if subprocess.run([*prefix, "true"], check=False).returncode != 0:
                skip_case(self, "needs PID namespaces")
            self.assert_all_are_killed(self.DAEMON, prefix=prefix)


class NeverJoined(LauncherTest):
    def assert_fails(self, *command, prefix=()):
        launcher = self.start("-n", 2, *command, prefix=["prlimit", "--core=0", *prefix])
        self.assertEqual(launcher.finish(), 1, launcher.errors)
        self.assertRegex(launcher.errors, "before it had joined|could not join")
        return launcher

    def test_a_program_without_relay_runs_and_fails_the_job(self):
        launcher = self.assert_fails("echo", "hello")
        self.assertEqual(launcher.remaining_lines(), ["hello"] * 2)
        self.assertIn("without `relay run`", launcher.errors)

    def test_so_does_one_that_is_detached_under_a_launcher_that_began_with_children(self):
        self.assert_fails(*DETACH, "sh", "-c", 'sleep 1; exec "$0"', ONE_EPOCH,
                          prefix=["bash", "-c", 'exec "$@" > >(cat)', "-"])

    def test_or_one_that_can_not_reach_the_launcher(self):
        ignoring = [sys.executable, "-c", "import subprocess, sys; subprocess.run(sys.argv[1:])"]
        self.assert_fails(*ignoring, "env", "RELAY_TICKET=nonsense", ONE_EPOCH)
        apart = ["unshare", "--map-root-user", "--net"]
        if subprocess.run([*apart, "true"], check=False).returncode != 0:
            skip_case(self, "needs network namespaces")
        self.assert_fails("--startup-timeout", 3, *ignoring, *apart, ONE_EPOCH)

    def test_or_a_second_program_in_the_background(self):
        later = 'sh -c "while kill -0 $$ 2>/dev/null; do sleep 0.1; done; sleep 3; exec $0"'
        self.assert_fails("sh", "-c", f'{later} & exec "$0"', ONE_EPOCH)
        self.assert_fails("sh", "-c", f'setsid {later} & "$0"; true', ONE_EPOCH)


if __name__ == "__main__":
    unittest.main()
