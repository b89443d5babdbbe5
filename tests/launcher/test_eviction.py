"""A job stops waiting for a host on an operator's word, or sooner if it can do without it."""

import os
import re
import signal
import time
import unittest
from pathlib import Path

from gated import GatedTest, needs_namespaces
from programs import clean_environment, program, run, skip_case, wait_until

NEVER = ["--timeout", 10000]


class Evict(GatedTest):
    def test_a_healthy_host_is_told_and_the_answer_is_right(self):
        self.start_job(4)
        self.assertEqual(self.give_order("evict", [0], through=0, force=True).returncode, 0)
        self.release()
        self.assert_ends(6, failing=[0])
        self.assertIn("was evicted", self.log)
        self.assertIn("the others have gone on without this process", self.log)

    def test_its_spare_does_not_bring_it_back(self):
        self.count = 4
        self.hold("making", 1, range(4))
        for host in range(4):
            self.launch(host, "--restart", *["--spares", 1] * (host == 2))
        self.wait_for("held making 1", range(4))
        self.assertEqual(self.give_order("evict", [2], force=True).returncode, 0)
        self.release()
        self.assert_ends(6, failing=[2])
        self.assertNotIn("restarting", self.log)

    def test_a_stopped_host_that_wakes_later_disturbs_nobody(self):
        self.start_job(4)
        self.send(signal.SIGSTOP, [3])
        self.hold("making", 2, range(3))
        self.assertEqual(self.give_order("evict", [3]).returncode, 0)
        self.release()
        self.wait_for("held making 2", range(3))
        self.send(signal.SIGCONT, [3])
        self.assertNotEqual(self.hosts[3].finish(), 0)
        self.release("making", 2)
        self.assert_ends(6, failing=[3])
        self.assertEqual(self.numbers_after("restored"), [(0, 8), (1, 6)])

    def test_a_paused_rank_on_the_host_that_stays_is_passed_over(self):
        self.start_job(2)
        for pid in self.hosts[0].children():
            if b"RELAY_RANK=0\0" in Path(f"/proc/{pid}/environ").read_bytes():
                os.kill(pid, signal.SIGSTOP)
                result = self.give_order("evict", [1], force=True)
                os.kill(pid, signal.SIGCONT)
        self.assertEqual(result.returncode, 0, result)
        self.release()
        self.assert_ends(2, failing=[1])

    def assert_refused(self, hosts, why, force=True):
        result = self.give_order("evict", hosts, force=force)
        self.assertEqual(result.returncode, 1, result)
        self.assertIn(why, result.stderr)

    def test_a_host_that_answers_stays_and_the_job_does_not_regroup(self):
        self.start_job(4)
        self.assert_refused([2], "Use `relay drain`", force=False)
        self.release()
        self.assert_ends(8)
        self.assertEqual(self.numbers_after("restored"), [(0, 8)])

    def test_it_is_refused_if_it_could_lose_the_commit(self):
        self.start_job(7)
        self.assert_refused([1, 3, 5], "the last commit could be lost")
        self.assertEqual(self.give_order("evict", [1, 3], force=True).returncode, 0)
        self.assert_refused([5], "the last commit could be lost")
        # Nor has a regroup made new copies.
        self.hold("restoring", 1, [0, 2, 4, 5, 6])
        self.release()
        self.wait_for("held restoring 1", [0, 2, 4, 5, 6])
        self.assert_refused([5], "the last commit could be lost")
        self.release("restoring", 1)
        self.assert_ends(10, failing=[1, 3])

    def test_a_paused_launcher_counts_as_a_loss_and_keeps_no_order(self):
        self.start_job(7)
        self.send(signal.SIGSTOP, [0])
        result = self.give_order("evict", [2, 4], through=1, force=True)
        self.send(signal.SIGCONT, [0])
        self.assertIn("the last commit could be lost", result.stderr)
        self.release()
        self.assert_ends(14)

    def test_a_host_that_holds_up_the_regroup_is_evicted_after_the_ruling(self):
        self.start_job(5)
        self.hold("failed", 0, [3])
        self.crash([4])
        self.release()
        self.wait_for("held failed 0", [3])
        self.hold("making", 2, range(3))
        self.assertEqual(self.give_order("evict", [3], force=True).returncode, 0)
        self.wait_for("held making 2", range(3))
        self.release("failed", 0)
        self.release("making", 2)
        self.assert_ends(6, failing=[3, 4])

    def test_it_is_refused_if_the_job_would_not_regroup(self):
        self.start_job(3, "--max-regroups", 0)
        self.assert_refused([2], "max_regroups")
        self.release()
        self.assert_ends(6)

    def test_it_is_refused_if_it_would_leave_no_quorum(self):
        self.start_job(3)
        self.assert_refused([1, 2], "no quorum")
        self.release()
        self.assert_ends(6)
        self.assertEqual(self.numbers_after("restored"), [(0, 6)])


class WorkingHosts(GatedTest):
    """They run empty epochs after their commits. See gated_samples.cpp."""

    def start_working(self, count, copies, *flags):
        self.command = [program("launcher-gated-samples"), self.folder, "again"]
        self.start_job(count, "--copies", copies, *flags)
        self.hold("counted", 0, range(count))
        self.release()
        self.wait_for("held counted 0", range(count))
        (self.folder / "linger-1").touch()
        self.release("counted", 0)
        wait_until(lambda: (1, 0) in self.numbers_after("restored"), "the second sample begins")

    def evict(self, hosts):
        result = self.give_order("evict", hosts, force=True)
        self.assertEqual(result.returncode, 0, result)

    def assert_counted(self, failing):
        (self.folder / "linger-1").unlink()
        codes = self.finish()
        self.assertEqual(set(self.numbers_after("total")), {(0, 3007), (1, 6007), (2, 9007)},
                         self.log)
        self.assertEqual(self.numbers_after("restored").count((0, 0)), 1, self.log)
        self.assertEqual({host for host, code in codes.items() if code}, set(failing), self.log)

    def test_one_goes_while_another_launcher_is_paused(self):
        self.start_working(5, copies=2)
        self.send(signal.SIGSTOP, [3])
        self.evict([1])
        self.send(signal.SIGCONT, [3])
        self.assert_counted(failing=[1])

    @needs_namespaces
    def test_one_end_of_a_dead_path_goes_and_the_other_stays(self):
        self.make_machines(4)
        self.start_working(4, 2, "--timeout", 50)
        self.machines.filter([f"iifname port{one} oifname port{other} drop"
                              for one, other in [(1, 2), (2, 1)]])
        self.evict([1])
        self.machines.filter([])
        self.assert_counted(failing=[1])


class Quorum(GatedTest):
    def test_hosts_that_the_ruling_has_named_no_longer_count(self):
        self.start_job(3)
        self.crash([2])
        self.hold("failed", 0, range(2))
        self.release()
        self.wait_for("held failed 0", range(2))
        self.crash([1])
        self.release("failed", 0)
        self.assert_ends(2, failing=[1, 2])


@needs_namespaces
class SilentHosts(GatedTest):
    def cut_off(self, hosts):
        rest = [host for host in self.hosts if host not in hosts]
        self.machines.partition(hosts, rest, one_way=False)

    def test_an_eviction_ends_the_wait_for_a_dead_host(self):
        self.make_machines(4)
        self.start_job(4, *NEVER)
        self.machines.power_off(2)
        self.release()
        self.assertEqual(self.give_order("evict", [2], through=1).returncode, 0)
        self.assert_ends(6, failing=[2])

    def test_one_that_is_evicted_is_soon_told_though_the_others_have_ended(self):
        if not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists():
            skip_case(self, "this needs Linux 6.15")
        self.make_machines(4)
        enter = self.machines.on
        self.machines.on = lambda host: [*enter(host), program("hostile-no-signing")]
        self.start_job(4, *NEVER)
        ports = re.findall(rf":(\d+) .*pid={self.hosts[2].pid},",
                           run([*enter(2), "ss", "-tlnpH"]).stdout)
        self.cut_off([2])
        self.release()
        self.assertEqual(self.give_order("evict", [2], through=1).returncode, 0)
        self.hosts[1].finish()

        def is_retried_often():
            calls = " or ".join(f"dport = :{port}" for port in ports)
            left = run([*enter(1), "ss", "-tniHO", "state", "fin-wait-1", calls]).stdout
            return re.search(r" rto:[12]\d{3} backoff:([5-9]|\d\d)", left)

        wait_until(is_retried_often, "the farewell's retries stop slowing", interval_s=0.5)
        self.machines.filter([])
        self.assert_ends(6, failing=[2])
        self.assertIn("the others have gone on without this process", self.log)

    def test_a_name_that_several_machines_share_evicts_none(self):
        self.make_machines(5)
        enter = self.machines.on
        twin = ["unshare", "--uts", "sh", "-c", 'hostname twin && exec "$@"', "sh"]
        self.machines.on = lambda host: [*enter(host), *(twin if host > 2 else [])]
        self.start_job(5, *NEVER)
        result = run([*self.order_command("evict", [], 0), "twin"], env=clean_environment())
        self.assertIn("several addresses", result.stderr)
        self.release()
        self.assert_ends(10)

    def test_one_that_is_dropped_early_is_told_when_it_comes_back(self):
        self.make_machines(4)
        self.start_job(4, "--short-timeout", 8)
        self.hold("making", 2, [1, 2, 3])
        self.cut_off([0])
        self.release()
        self.wait_for("held making 2", [1, 2, 3])
        self.machines.filter([])
        self.assertNotEqual(self.hosts[0].finish(), 0)
        self.release("making", 2)
        self.assert_ends(6, failing=[0])
        self.assertIn("for 8 s, and the job can recover without it", self.log)

    def assert_waits_for(self, hosts, count, *flags, seconds=10):
        self.make_machines(count)
        self.start_job(count, *flags)
        self.cut_off(hosts)
        self.release()
        time.sleep(seconds)
        self.machines.filter([])
        self.assert_ends(2 * count)
        self.assertEqual(self.numbers_after("restored"), [(0, 2 * count)])

    def test_by_default_a_cut_of_half_the_timeout_costs_no_host(self):
        self.assert_waits_for([0], 4, seconds=15)

    def test_the_job_waits_if_the_commit_would_be_lost(self):
        self.assert_waits_for([3, 4], 5, "--short-timeout", 5, "--copies", 1)

    def test_dead_links_do_not_add_up_past_the_copies(self):
        """In a ring of six, no third reaches both of two hosts that face each other."""
        self.make_machines(6)
        self.start_job(6, "--short-timeout", 5, "--copies", 1)
        self.machines.cut([(one, other) for one in range(6) for other in range(6)
                           if (one - other) % 6 in (2, 3, 4)])
        self.await_failure(through=4)
        time.sleep(3)
        self.machines.filter([])
        self.release()
        codes = self.finish()
        self.assertLessEqual(sum(map(bool, codes.values())), 1, self.log)

    def test_a_dead_link_that_a_third_bridges_drops_nobody_early(self):
        self.make_machines(3)
        self.start_job(3, "--short-timeout", 5)
        self.machines.cut([(1, 2), (2, 1)])
        time.sleep(8)
        self.release()
        self.assert_ends(6)
        self.assertEqual(self.numbers_after("restored"), [(0, 6)])

    def test_the_only_heir_of_a_host_with_notice_is_not_dropped(self):
        self.make_machines(2)
        self.start_job(2, "--short-timeout", 5)
        self.cut_off([1])
        self.send(signal.SIGTERM, [0])
        self.release()
        time.sleep(10)
        self.machines.filter([])
        self.assert_ends(2)

    def test_the_job_waits_if_it_would_not_regroup(self):
        self.assert_waits_for([2], 3, "--short-timeout", 5, "--max-regroups", 0)


if __name__ == "__main__":
    unittest.main()
