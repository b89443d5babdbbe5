"""What a fault makes the hosts call has a bound, and a third's descriptors cost no host."""

import os
import re
import resource
import time
import unittest

import programs
from healing_test import TIMEOUT_S, Hosts, address_of
from jam_test import enter_own_network, paused
from slow_switch import SlowSwitch

# As in src/job/call_budget.hpp, at the default timeout.
BURST = 32
CALLS_A_SECOND = 64 / 30


class Calls(Hosts):
    def count_calls(self, host, match="tcp flags == syn"):
        """From now on. A call that the kernel repeats keeps its port, and so counts once."""
        self.on(host, 'nft add set ip faults ports "{ type inet_service . ipv4_addr; flags dynamic;'
                      ' }" && nft add chain ip faults departures "{ type filter hook output '
                      f'priority 0; }}" && nft add rule ip faults departures {match} '
                      '"add @ports { tcp sport . ip daddr }"')

    def calls(self, host):
        return set(re.findall(r"(\d+) \. ([\d.]+)", self.on(host, "nft list set ip faults ports")))


class Split(Calls):
    def test_calls_keep_to_the_budget_and_a_long_cut_only_delays(self):
        hosts, cut_s = 10, 20
        near, far = range(hosts // 2), range(hosts // 2, hosts)
        self.boot(hosts)
        self.start_load(timeout_s=30)
        self.count_calls(0)
        for side, others in ((near, far), (far, near)):
            for host in side:
                self.drop(host, f"ip saddr {address_of(others[0])}-{address_of(others[-1])}")
        began = time.monotonic()
        time.sleep(cut_s)
        self.heal(*range(hosts))
        calls, seconds = self.calls(0), time.monotonic() - began
        # Only a process calls a host of its own side, for a detour.
        through_thirds = [port for port, address in calls if address in map(address_of, near)]
        self.assertLessEqual(len(through_thirds), BURST + CALLS_A_SECOND * seconds)
        self.assert_finishes()


class Crowd(Hosts):
    def test_what_many_hosts_send_to_a_silent_one_slows_down(self):
        others, cut_s = 17, 22
        self.boot(others + 1)
        self.join(timeout_s=30)
        self.on(0, 'nft add set ip faults calls "{ type inet_service . ipv4_addr; flags dynamic; }"')
        self.drop(0, "tcp flags == syn", '"add @calls { tcp sport . ip saddr }"')
        self.drop(0, '"tcp flags & psh == psh"', "counter")
        self.drop(0, "ip saddr 10.83.0.0/24")
        began = time.monotonic()
        time.sleep(cut_s)
        table, seconds = self.on(0, "nft list table ip faults"), time.monotonic() - began
        self.heal(0)
        calls = len(set(re.findall(r"(\d+) \. ([\d.]+)", table)))
        messages = int(re.search(r"counter packets (\d+)", table)[1])
        print(calls / others, messages / others, seconds)
        self.assertLessEqual(calls, others * seconds / 3)
        self.assertLessEqual(messages, others * seconds / 2)
        self.connect()
        self.assert_finishes()


class LongRoundTrip(Calls):
    def setUp(self):
        if not os.access("/dev/net/tun", os.W_OK):
            programs.skip_case(self, "this needs /dev/net/tun")
        self.switch = SlowSwitch(round_trip_s=0)
        self.boot(2, self.switch)
        self.addCleanup(self.switch.close)
        self.switch.start()
        self.join(timeout_s=8)
        self.port = re.search(rf":(\d+) .*pid={self.pids[1]},", self.on(1, "ss -tlnpH"))[1]

    def test_a_process_that_can_not_be_called_is_reported_all_the_same(self):
        self.drop(1, f"tcp dport {self.port}")
        self.switch.delay_s = 0.9
        self.load.order("start")
        programs.wait_until(lambda: not programs.is_alive(self.pids[0]), "the call is given up")
        self.switch.delay_s = 0
        result = programs.finish(self.launchers[0])
        self.assertIn("could not be called", result.stdout + result.stderr)

    def test_a_call_is_not_put_off_for_it(self):
        self.count_calls(0, f"tcp dport {self.port} meta length gt 100")
        self.switch.delay_s = 0.6
        self.connect()
        self.switch.delay_s = 0
        # There are two links, and each that was put off would take three calls.
        self.assertLessEqual(len(self.calls(0)), 3)
        self.assert_finishes()


class Descriptors(Hosts):
    def test_a_third_that_has_too_few_lets_its_detours_take_turns(self):
        self.boot(3)
        # It has room for 20 detours, and 36 links need one.
        self.start_load(processes=6)
        resource.prlimit(self.launchers[2].pid, resource.RLIMIT_NOFILE, (160, 160))
        self.cut(0, 1)
        self.wait_for_detours(2, [(0, 1)])
        # A call that waits for a paused process loses its turn too.
        with paused(self.pids[6:12]):
            time.sleep(3 * TIMEOUT_S)
        results = self.assert_finishes()
        self.assertRegex(results[2].stderr, r"h2 has descriptors for only 20 detours.*ulimit")


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
