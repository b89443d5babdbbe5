"""Hosts are lost, leave and come beside dead paths. Only one without a third costs a host."""

import json
import os
import signal
import time
import unittest

from gated import EACH, WAITS_FOR_A_COMMIT, GatedTest, address, needs_namespaces
from harness import RELAY, SECRET, TIME_TO_APPLY_S
from programs import clean_environment, finish, new_job, run, started, wait_until


@needs_namespaces
class DeadPaths(GatedTest):
    def cut(self, *pairs):
        self.machines.cut([*pairs, *(pair[::-1] for pair in pairs)])

    def test_a_crash_is_told_and_the_job_ends_across_paths_that_were_never_alive(self):
        self.make_machines(5)
        self.cut((1, 2), (2, 3))
        self.start_job(5)
        self.crash([4])
        self.release()
        self.assert_ends(8, failing=[4])

    def test_one_end_hands_over_and_the_other_stays(self):
        self.make_machines(4)
        self.start_job(4, "--timeout", 6)
        self.cut((1, 2))
        self.send(signal.SIGTERM, [1])
        self.release()
        self.assert_ends(6)

    def test_an_end_and_its_only_third_call_leave_together(self):
        self.make_machines(4)
        self.start_job(4, "--timeout", 6)
        self.cut((0, 2))
        for rank in range(2 * EACH):
            (self.folder / f"leave-{rank}").touch()
        self.crash([3])
        self.release()
        self.assert_ends(2, failing=[3])

    def test_the_only_third_is_not_drained(self):
        self.make_machines(4)
        self.cut((1, 2), (1, 3), (2, 3))
        self.start_job(4, "--timeout", 6)
        result = self.give_order("drain", [0])
        self.assertEqual(result.returncode, 1)
        self.assertIn("reach each other only through this host", result.stderr)
        # Nor is any other host of the same command.
        self.assertEqual(self.give_order("drain", [0, 1]).returncode, 1)
        self.release()
        self.assert_ends(8)

    def part(self, match=""):
        """Only host 4 bridges the paths from hosts 0 and 1 to 2 and 3."""
        self.machines.filter([f"iifname {{port{one}, port{one + 1}}} "
                              f"oifname {{port{other}, port{other + 1}}} {match} drop"
                              for one, other in [(0, 2), (2, 0)]])

    def test_the_only_third_outlasts_its_processes_through_two_regroups(self):
        self.make_machines(5)
        self.start_job(5, "--timeout", 6)
        self.part()
        self.hold("making", 2, range(5))
        self.release()
        self.wait_for("held making 2", range(5))
        self.hold("restoring", 1, range(4))
        for process in self.hosts[4].children():
            os.kill(process, signal.SIGKILL)
        self.release("making", 2)
        self.wait_for("held restoring 1", range(4))
        self.hosts[4].wait_for_error("reach each other only through it")
        os.kill(self.hosts[3].children()[0], signal.SIGKILL)
        self.release("restoring", 1)
        self.assert_ends(7, failing=[4])

    def test_also_if_they_leave_a_job_without_checkpoints(self):
        self.make_machines(3)
        self.cut((1, 2))
        nodes = [self.start_node(host, 3, "-n", 1, "--timeout", 4, *self.obedient_puppet,
                                 host=address(0), prefix=self.machines.on(host))
                 for host in range(3)]
        puppets = {node: node.events("joined", 1) for node in nodes}
        self.regroup(puppets, 1)
        leaver = puppets.pop(nodes[0])
        self.order(nodes[0], leaver, "leave")
        self.order(nodes[0], leaver, "exit 0")
        for generation in 2, 3:
            self.regroup(puppets, generation)
        for node, others in puppets.items():
            self.order(node, others, "leave")
            self.order(node, others, "exit 0")
        self.assertEqual(nodes[0].finish(), 0)

    def test_the_only_third_of_paths_that_have_begun_to_drop_large_packets_stays(self):
        self.make_machines(5)
        self.start_job(5)
        self.part("ip length > 600")
        for verb in ["drain", "evict"]:
            result = self.give_order(verb, [4], force=verb == "evict")
            self.assertIn("reach each other only through this host", result.stderr)
        self.release()
        self.assert_ends(10)

    def test_and_after_sigterm_it_takes_one_side_along(self):
        self.make_machines(5)
        self.start_job(5)
        self.part("ip length > 600")
        self.send(signal.SIGTERM, [4])
        self.await_failure()
        self.release()
        self.assert_ends(4)

    def assert_the_few_go(self, match):
        """After a regroup, only a few of the links to hosts 5 and 6 meet the fault."""
        self.make_machines(7)
        self.start_job(7, "--timeout", 4, "--copies", 3)
        many, few = "{port0, port1, port2, port3, port4}", "{port5, port6}"
        self.machines.filter([f"iifname {one} oifname {other} {match} drop"
                              for one, other in [(many, few), (few, many)]])
        os.kill(self.hosts[3].children()[0], signal.SIGKILL)
        self.release()
        self.assert_ends(9, failing=[5, 6])

    def test_hosts_to_which_no_large_packet_passes_go_and_the_many_stay(self):
        self.assert_the_few_go("ip length > 600")

    def start_with_two_thirds(self):
        """Only hosts 0 and 1 bridge the paths from 4 to 2 and 3."""
        self.make_machines(5)
        self.cut((4, 2), (4, 3))
        self.start_job(5, "--timeout", 6)

    def test_two_thirds_are_not_drained_together_nor_evicted(self):
        self.start_with_two_thirds()
        for verb in ["drain", "evict"]:
            result = self.give_order(verb, [0, 1], through=2, force=verb == "evict")
            self.assertEqual(result.returncode, 1)
            self.assertIn("reach each other only through these hosts", result.stderr)
        self.release()
        self.assert_ends(10)

    def test_nor_the_only_one_of_paths_that_have_just_died(self):
        self.make_machines(5)
        self.start_job(5)
        self.cut((0, 2), (0, 3), (1, 2), (1, 3))
        self.assertEqual(self.give_order("evict", [4], force=True).returncode, 1)
        self.release()
        self.assert_ends(10)

    def test_nor_one_once_the_other_has_been_killed(self):
        self.start_with_two_thirds()
        self.crash([1])
        self.await_failure()
        result = self.give_order("drain", [0])
        self.assertIn("reach each other only through this host", result.stderr)
        self.release()
        self.assert_ends(8, failing=[1])

    def test_thirds_that_call_leave_take_the_smaller_side_along(self):
        self.start_with_two_thirds()
        for rank in range(2 * EACH):
            (self.folder / f"leave-{rank}").touch()
        self.send(signal.SIGTERM, [3])
        self.await_failure()
        self.release()
        self.assert_ends(2)

    def test_sigterm_at_the_only_third_costs_no_commit(self):
        self.make_machines(4)
        self.cut((1, 2), (1, 3), (2, 3))
        self.start_job(4, "--timeout", 6, **WAITS_FOR_A_COMMIT)
        self.send(signal.SIGTERM, [0])
        self.await_failure()
        self.release()
        self.assert_ends(2)

    def test_an_end_is_drained_from_the_other(self):
        self.make_machines(3)
        self.cut((1, 2))
        self.start_job(3, "--timeout", 6)
        with started(self.order_command("drain", [2], 1), env=clean_environment()) as drain:
            self.await_failure()
            self.release()
            self.assertEqual(finish(drain).returncode, 0)
        self.assert_ends(4)

    def test_either_of_two_thirds_is(self):
        self.make_machines(4)
        self.cut((1, 2))
        self.start_job(4)
        with started(self.order_command("drain", [3], 0), env=clean_environment()) as drain:
            self.await_failure()
            self.release()
            self.assertEqual(finish(drain).returncode, 0)
        self.assert_ends(6)

    def test_without_a_third_the_end_that_has_notice_goes(self):
        self.make_machines(4)
        self.start_job(4, "--timeout", 4)
        self.cut((1, 2), (1, 3), (0, 2))
        self.send(signal.SIGTERM, [1])
        self.release()
        self.assert_ends(6, failing=[1])

    def test_the_end_that_holds_the_last_copy_stays(self):
        """Hosts 0, 2 and 4 hold each other's copies, and nobody can bridge 1 and 2."""
        self.make_machines(6)
        self.start_job(6, "--timeout", 4)
        self.cut((1, 2), (1, 0), (1, 4), (1, 5), (2, 3))
        for host in (0, 4):
            for process in self.hosts[host].children():
                os.kill(process, signal.SIGKILL)
        self.release()
        self.assert_ends(6, failing=[0, 1, 4])

    def test_also_if_its_partners_were_lost_in_an_earlier_generation(self):
        self.make_machines(6)
        self.start_job(6, "--timeout", 4)
        self.hold("restoring", 1, range(6))
        with self.in_one_list([self.hosts[host] for host in (1, 2, 3, 5)]):
            self.crash([0, 4])
        self.release()
        self.wait_for("held restoring 1", [1, 2, 3, 5])
        self.cut((1, 2), (1, 5), (2, 3))
        self.release("restoring", 1)
        self.assert_ends(6, failing=[0, 1, 4])

    def test_the_end_that_would_be_left_without_a_third_goes(self):
        """Nobody can bridge 1 and 2, and only host 3 bridges 1 and the rest."""
        self.make_machines(5)
        self.start_job(5, "--timeout", 4)
        self.cut((1, 2), (1, 0), (1, 4), (2, 3))
        for process in self.hosts[3].children():
            os.kill(process, signal.SIGKILL)
        self.release()
        self.assert_ends(6, failing=[1, 3])

    def test_a_newcomer_gets_in_though_it_cannot_reach_the_leader(self):
        self.make_machines(4)
        self.cut((3, 0))
        self.start_job(3)
        variables = new_job() | {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job",
                                 "RELAY_LOG": "info"}
        self.follow(3, self.start("-n", EACH, "--nodes", 3, "--node-rank", 3, "--join",
                                  self.join_address_of(1), *self.command,
                                  prefix=self.machines.on(3), **variables))
        wait_until(lambda: self.hosts[3].errors.count("waits for a regroup") == EACH,
                   "its processes have applied")
        time.sleep(2 * TIME_TO_APPLY_S)
        self.release()
        self.assert_ends(8)

    def join_address_of(self, host):
        status = run([*self.machines.on(host), RELAY, "status", "--pid", self.hosts[host].pid,
                      "--json", "--interval", 0.1, "--wait", 30])
        return next(place for place in json.loads(status.stdout)["join_at"]
                    if place.startswith(f"{address(host)}:"))


if __name__ == "__main__":
    unittest.main()
