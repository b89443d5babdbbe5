"""Launchers that come back to a running job: node rank 0's, and those whose hosts lost power."""

import socket
import sys
import time
import unittest
from pathlib import Path

from harness import ENDLESS, PUPPET, TIME_TO_APPLY_S, LauncherTest, values
from programs import PATIENCE_S, program, skip_case, wait_until

sys.path.append(str(Path(__file__).resolve().parent / "../independent/soak"))
from local import Machines, address
from soak_test import can_make_namespaces

# A survivor of a small job calls the rendezvous at least this often.
CALL_INTERVAL_S = 0.75


class ThreePairs(LauncherTest):
    def start_job(self):
        self.launchers = [self.launch(node) for node in range(3)]
        self.puppets = [launcher.events("joined", 2) for launcher in self.launchers]

    def launch(self, node, count=2, **place):
        return self.start_node(node, 3, "-n", count, *self.obedient_puppet, **place)

    def kill_launcher(self, node):
        self.launchers[node].process.kill()
        self.launchers[node].finish()

    def tell(self, nodes, line):
        for node in nodes:
            self.order(self.launchers[node], self.puppets[node], line)

    def regroup_nodes(self, nodes, generation, new=(), **terms):
        newcomers = [puppet for node in new for puppet in self.puppets[node]]
        self.regroup({self.launchers[node]: self.puppets[node] for node in nodes}, generation,
                     newcomers, **terms)

    def assert_applies(self, launcher, node, generation):
        applicants = launcher.events("joined", 2)
        self.assertEqual(values(applicants, "launch_rank"), [2 * node, 2 * node + 1])
        self.assertEqual(values(applicants, "must_apply"), [True, True])
        self.assertEqual(values(applicants, "generation"), [generation] * 2)
        self.assertEqual(applicants[0]["signature"], self.puppets[node][0]["signature"])
        self.launchers[node], self.puppets[node] = launcher, applicants


class LostReset(LauncherTest):
    def test_a_launcher_whose_call_vanished_calls_again(self):
        tcp_repair = 19  # A socket in this mode closes without a word.
        with socket.create_server(("127.0.0.1", self.port)) as previous:
            previous.settimeout(PATIENCE_S)
            second = self.start_node(1, 2, "-n", 1, *ENDLESS, PUPPET)
            with previous.accept()[0] as call:
                # Until what it sent is acknowledged, its kernel would find out by sending again.
                time.sleep(1)
                try:
                    call.setsockopt(socket.IPPROTO_TCP, tcp_repair, 1)
                except PermissionError:
                    skip_case(self, "needs root")
        first = self.start_node(0, 2, "-n", 1, *ENDLESS, PUPPET)
        self.assertEqual((first.finish(), second.finish()), (0, 0))


class NodeZero(ThreePairs):
    def setUp(self):
        super().setUp()
        self.start_job()

    def test_it_rejoins_and_then_others_rejoin_through_it(self):
        self.kill_launcher(0)
        self.regroup_nodes([1, 2], 1)
        self.assert_applies(self.launch(0), 0, generation=1)
        time.sleep(TIME_TO_APPLY_S)
        self.regroup_nodes([0, 1, 2], 2, new=[0])
        self.kill_launcher(2)
        self.assert_applies(self.launch(2), 2, generation=2)

    def test_a_launcher_that_came_back_first_rejoins_too_and_can_tell_of_the_job_in_turn(self):
        with self.in_one_list([self.launchers[2]]):
            self.kill_launcher(0)
            self.kill_launcher(1)
        early = self.launch(1)
        self.assert_applies(self.launch(0), 0, generation=0)
        self.assert_applies(early, 1, generation=0)
        self.regroup_nodes([0, 1, 2], 1, new=[0, 1], allow_minority=True)
        self.kill_launcher(0)
        self.kill_launcher(2)
        self.assert_applies(self.launch(0), 0, generation=1)

    def test_it_rejoins_survivors_that_are_regrouping(self):
        self.tell([1, 2], "fail 0")
        self.kill_launcher(0)
        restarted = self.launch(0)
        self.tell([1], "regroup 0 0")
        self.assert_applies(restarted, 0, generation=0)

    def test_it_has_applied_by_the_time_that_the_survivors_of_a_failure_regroup(self):
        self.kill_launcher(0)
        self.tell([1, 2], "await-failure")
        self.tell([1, 2], "fail 0")
        self.assert_applies(self.launch(0), 0, generation=0)
        time.sleep(TIME_TO_APPLY_S)
        self.regroup_nodes([0, 1, 2], 1, new=[0], wait_s=0)

    def test_it_is_refused_with_another_count_and_can_try_again(self):
        self.kill_launcher(0)
        mistaken = self.launch(0, count=3)
        self.assertEqual(mistaken.finish(), 1)
        self.assertIn("joined it with -n 2", mistaken.errors)
        self.assert_applies(self.launch(0), 0, generation=0)

    def test_a_survivors_twin_is_refused(self):
        self.kill_launcher(0)
        self.kill_launcher(2)
        self.assert_applies(self.launch(0), 0, generation=0)
        twin = self.launch(1)
        self.assertEqual(twin.finish(), 1)
        self.assertIn("already taken", twin.errors)

    def test_survivors_call_gently(self):
        self.kill_launcher(0)
        with socket.create_server(("127.0.0.1", self.port)) as stranger:
            stranger.settimeout(60)
            began = time.monotonic()
            for _ in range(8):
                stranger.accept()[0].close()
        self.assertGreater(time.monotonic() - began, 0.7)


class Successor(ThreePairs):
    def launch(self, node, count=2, **place):
        return super().launch(node, count, RELAY_TIMEOUT_S="10000", **place)

    def test_it_ends_with_its_job_and_does_not_wait_for_the_one_that_it_replaced(self):
        self.start_job()
        self.kill_launcher(2)
        self.tell([0, 1], "await-failure")
        self.assert_applies(self.launch(2), 2, generation=0)
        self.regroup_nodes([0, 1, 2], 1, new=[2])
        self.tell([0, 1, 2], "exit 0")
        self.assertEqual([launcher.finish() for launcher in self.launchers], [0, 0, 0])


class RealProgram(LauncherTest):
    # The launchers of one job have the same command.
    until = time.time() + 10000

    def launch(self, node):
        client = [program("soak-client"), "--record", self.folder / "record",
                  "--per-host", 1, "--until", self.until, "--seed", 1]
        return self.start_node(node, 3, "-n", 1, "--restart", *ENDLESS, *client,
                               RELAY_REPLACEMENT_WAIT_S="10000")

    def wait_for_lines(self, count, text):
        record = self.folder / "record"
        wait_until(lambda: record.exists() and record.read_text().count(text) >= count,
                   f"{count} processes have recorded {text!r}")

    def test_node_0_is_admitted_by_a_regroup_that_was_waiting_for_it(self):
        first, _, _ = [self.launch(node) for node in range(3)]
        self.wait_for_lines(3, " member 0 ")
        first.process.kill()
        self.wait_for_lines(2, " failed lost ")
        self.launch(0)
        self.wait_for_lines(3, " member 1 ")


class Wrappers(ThreePairs):
    """The launchers have one command, and a script chooses the sample."""

    def launch(self, node, sample="a"):
        return self.start_node(node, 3, "-n", 2, "sh", "-c", 'RELAY_JOB_NAME=$SAMPLE exec "$@"',
                               "sh", *self.obedient_puppet, SAMPLE=sample)

    def test_one_that_has_moved_on_to_the_next_sample_does_not_get_back_in(self):
        self.start_job()
        for node in (0, 2):
            self.kill_launcher(node)
            mistaken = self.launch(node, sample="b")
            self.assertEqual(mistaken.finish(), 1)
            self.assertEqual(["another command or RELAY_JOB_NAME" in line
                              for line in mistaken.remaining_lines()], [True, True])
            self.assert_applies(self.launch(node), node, generation=0)


class TheNextJob(ThreePairs):
    """The old job's processes on nodes 1 and 2 are still there when it starts."""

    def setUp(self):
        super().setUp()
        self.start_job()

    def assert_a_new_job_forms(self, **name):
        # By default it even has the same name, which these hosts have forgotten.
        first = self.start_node(0, 3, "-n", 2, *ENDLESS, *self.obedient_puppet, **name)
        time.sleep(2 * CALL_INTERVAL_S)
        for launcher in [first, self.launch(1, **name), self.launch(2, **name)]:
            joined = launcher.events("joined", 2)
            self.assertEqual(values(joined, "must_apply"), [False, False])
            self.assertNotEqual(joined[0]["signature"], self.puppets[0][0]["signature"])

    def test_is_not_drawn_into_one_that_ended_well_on_node_0(self):
        self.tell([0], "exit 0")
        self.assertEqual(self.launchers[0].finish(), 0)
        self.assert_a_new_job_forms()

    def test_is_not_drawn_into_one_that_failed_and_is_not_regrouping(self):
        self.tell([1, 2], "fail 0")
        self.kill_launcher(0)
        self.assert_a_new_job_forms(RELAY_JOB_NAME="next")

    def test_is_not_drawn_into_one_of_its_name_that_it_did_not_ask_to_rejoin(self):
        self.tell([1, 2], "fail 0")
        self.kill_launcher(0)
        first = self.launch(0, RELAY_REJOIN="")
        self.assertEqual(first.finish(), 1)
        self.assertIn("the job of this name is running", first.errors)

    def test_is_not_drawn_into_one_that_its_processes_have_left(self):
        self.tell([1, 2], "leave")
        self.kill_launcher(0)
        self.assert_a_new_job_forms()


@unittest.skipUnless(can_make_namespaces(), "POWER LOSS IS NOT TESTED: it needs root, ip and nft")
class PowerLoss(ThreePairs):
    def setUp(self):
        super().setUp()
        self.machines = self.enterContext(Machines(3))
        self.start_job()

    def launch(self, node):
        return super().launch(node, host=address(0), prefix=self.machines.on(node))

    def assert_comes_straight_back(self, node):
        self.machines.power_off(node)
        self.machines.power_on(node)
        self.assert_applies(self.launch(node), node, generation=0)

    def test_a_launcher_takes_over_from_one_that_closed_nothing(self):
        for _ in range(3):
            self.assert_comes_straight_back(2)

    def test_survivors_find_a_node_0_that_closed_nothing(self):
        self.assert_comes_straight_back(0)
        self.assert_comes_straight_back(1)


if __name__ == "__main__":
    unittest.main()
