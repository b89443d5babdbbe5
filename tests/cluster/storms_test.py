"""What a fault makes the hosts call has a bound, and a third's descriptors cost no host."""

import os
import re
import resource
import time
import unittest

import programs
from healing_test import Hosts, address_of
from jam_test import enter_own_network

# As in src/job/call_budget.hpp, at the default timeout.
BURST = 32
CALLS_A_SECOND = 64 / 30


class Split(Hosts):
    def count_calls(self, host):
        """From now on. A call that the kernel repeats keeps its port, and so counts once."""
        self.on(host, 'nft add set ip faults ports "{ type inet_service . ipv4_addr; flags dynamic;'
                      ' }" && nft add chain ip faults departures "{ type filter hook output '
                      'priority 0; }" && nft add rule ip faults departures tcp flags == syn '
                      '"add @ports { tcp sport . ip daddr }"')

    def calls(self, host):
        return set(re.findall(r"(\d+) \. ([\d.]+)", self.on(host, "nft list set ip faults ports")))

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


class Descriptors(Hosts):
    def test_a_third_that_has_too_few_lets_its_detours_take_turns(self):
        self.boot(3)
        # It has room for 20 detours, and 36 links need one.
        self.start_load(processes=6)
        resource.prlimit(self.launchers[2].pid, resource.RLIMIT_NOFILE, (160, 160))
        self.cut(0, 1)
        self.wait_for_detours(2, [(0, 1)])
        results = self.assert_finishes()
        self.assertRegex(results[2].stderr, r"h2 has descriptors for only 20 detours.*ulimit")


if __name__ == "__main__":
    if "HAS_OWN_NETWORK" not in os.environ:
        enter_own_network()
    unittest.main()
