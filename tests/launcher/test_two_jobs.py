"""Two jobs that have the same secret never become one, and one job is not taken for two."""

import contextlib
import select
import socket
import threading
import time
import unittest

from harness import ENDLESS, PUPPET, LauncherTest, values
from programs import reserve_port

WAITS = "waits for its own job"


def sample(name):
    """A puppet whose command has the name in it."""
    return ["sh", "-c", 'exec "$0"', PUPPET, name]


def within(folder):
    """The arguments for a launcher that starts there."""
    return {"prefix": ["env", "--chdir", str(folder)]}


class TwoJobs(LauncherTest):
    def launch(self, node, command=(PUPPET,), **environment):
        return self.start_node(node, 2, "-n", 1, *ENDLESS, *command, **environment)

    def assert_one_new_job(self, *launchers):
        joined = [launcher.events("joined", 1)[0] for launcher in launchers]
        self.assertEqual(values(joined, "must_apply"), [False, False])
        self.assertEqual(joined[0]["signature"], joined[1]["signature"])


class AtOneAddress(TwoJobs):
    def assert_stay_apart(self, first, second, reason):
        """Each is the arguments of launch(). The second job's node 1 comes early."""
        node_zero = self.launch(0, **first)
        early = self.launch(1, **second)
        early.wait_for_error(WAITS)
        self.assertIn(reason, early.errors)
        self.assert_one_new_job(node_zero, self.launch(1, **first))
        self.assertEqual(node_zero.finish(), 0)
        self.assert_one_new_job(self.launch(0, **second), early)
        self.assertEqual((early.finish(), early.errors.count(WAITS)), (0, 1))

    def test_the_arguments_differ(self):
        self.assert_stay_apart({"command": sample("a")}, {"command": sample("b")}, "arguments")

    def test_the_schedulers_ids_differ(self):
        self.assert_stay_apart({"SLURM_JOB_ID": "1"}, {"SLURM_JOB_ID": "2"}, "SLURM_JOB_ID")

    def test_the_folders_differ(self):
        (self.folder / "b").mkdir()
        self.assert_stay_apart(within(self.folder), within(self.folder / "b"), "working folder")

    def test_a_link_to_the_folder_is_no_other_folder(self):
        link = self.folder / "link"
        link.symlink_to(".")
        self.assert_one_new_job(self.launch(0, **within(self.folder)),
                                self.launch(1, **within(link), PWD=str(link)))

    def test_a_name_makes_one_job_of_different_folders(self):
        self.assert_one_new_job(self.launch(0, **within(self.folder), RELAY_JOB_NAME="a"),
                                self.launch(1, **within("/"), RELAY_JOB_NAME="a"))

    def test_the_names_differ(self):
        self.assert_stay_apart({"RELAY_JOB_NAME": "a"}, {"RELAY_JOB_NAME": "b"},
                               "another RELAY_JOB_NAME")

    def test_a_name_makes_one_job_of_different_commands_and_ids(self):
        self.assert_one_new_job(*(
            self.launch(node, sample(str(node)), RELAY_JOB_NAME="a", SLURM_JOB_ID=str(node))
            for node in (0, 1)))

    def test_without_one_the_timeout_says_so_on_both_hosts(self):
        for impatient in (0, 1):
            limits = [ENDLESS, ENDLESS]
            limits[impatient] = ["--startup-timeout", 5]
            nodes = [self.start_node(node, 2, "-n", 1, *limits[node], *sample(str(node)))
                     for node in (0, 1)]
            self.assertEqual(nodes[impatient].finish(), 1)
            self.assertRegex(nodes[impatient].errors, "timed out.*other arguments.*RELAY_JOB_NAME")
            nodes[1 - impatient].close()

    def test_survivors_take_back_their_own_node_0_and_no_other(self):
        old = [self.launch(node, self.obedient_puppet, SLURM_JOB_ID="1", SLURM_STEP_ID="0")
               for node in (0, 1)]
        self.assert_one_new_job(*old)
        old[0].close()
        other = self.launch(0, self.obedient_puppet, SLURM_JOB_ID="2")
        # The survivor calls at least once a second.
        time.sleep(2)
        self.assert_one_new_job(other, self.launch(1, self.obedient_puppet, SLURM_JOB_ID="2"))
        other.close()
        back = self.launch(0, self.obedient_puppet, SLURM_JOB_ID="1", SLURM_STEP_ID="1")
        self.assertTrue(back.events("joined", 1)[0]["must_apply"])

    def start_in_a_schedulers_job_and_lose(self, node):
        old = [self.launch(each, self.obedient_puppet, SLURM_JOB_ID="1") for each in (0, 1)]
        self.assert_one_new_job(*old)
        old[node].close()

    def test_node_0_comes_back_from_outside_the_schedulers_job(self):
        self.start_in_a_schedulers_job_and_lose(0)
        self.assertTrue(self.launch(0, self.obedient_puppet).events("joined", 1)[0]["must_apply"])

    def test_another_node_does_too_but_not_from_another_job(self):
        self.start_in_a_schedulers_job_and_lose(1)
        self.launch(1, self.obedient_puppet, SLURM_JOB_ID="2").wait_for_error(WAITS)
        self.assertTrue(self.launch(1, self.obedient_puppet).events("joined", 1)[0]["must_apply"])

    def test_node_0_is_told_how_it_differs_from_the_survivors(self):
        self.start_in_a_schedulers_job_and_lose(0)
        other = self.start_node(0, 2, "-n", 1, "--startup-timeout", 5, *self.obedient_puppet,
                                SLURM_JOB_ID="2")
        self.assertEqual(other.finish(), 1)
        self.assertRegex(other.errors, "whose job is running.*SLURM_JOB_ID.*each job its own")


def forward(door, port):
    """Passes on one call at a time, until the door is shut down."""
    with contextlib.suppress(OSError):
        while near := door.accept()[0]:
            with near, contextlib.suppress(OSError), \
                    socket.create_connection(("127.0.0.1", port)) as far:
                while part := (ready := select.select([near, far], [], [])[0][0]).recv(65536):
                    (far if ready is near else near).sendall(part)


class ThroughAnotherAddress(TwoJobs):
    def launch_both(self, **environment):
        first = self.launch(0, **environment)
        door = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.addCleanup(door.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=forward, args=(door, self.port), daemon=True).start()
        self.port = door.getsockname()[1]
        return first, self.launch(1, **environment)

    def test_a_call_that_was_passed_on_is_refused(self):
        _, second = self.launch_both()
        self.assertEqual(second.finish(), 1)
        self.assertRegex(second.errors, "was passed on.*RELAY_JOB_NAME")

    def test_unless_the_job_has_a_name(self):
        self.assert_one_new_job(*self.launch_both(RELAY_JOB_NAME="a"))

    def test_any_address_of_node_0_will_do(self):
        for host in ("127.0.0.2", "0.0.0.0", "[::ffff:127.0.0.1]"):
            if "::" in host and not has_ipv6():
                continue
            self.port = reserve_port(self)
            self.assert_one_new_job(self.launch(0, host="localhost"), self.launch(1, host=host))


def has_ipv6():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


if __name__ == "__main__":
    unittest.main()
