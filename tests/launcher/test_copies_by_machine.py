"""A machine counts as one node for a commit's copies, however many launchers it has."""

import unittest

from gated import GatedTest
from programs import run, skip_case


def named(host_name):
    return ["unshare", "-ru", "sh", "-c", 'hostname "$0" && exec "$@"', host_name]


class SeveralLaunchers(GatedTest):
    def test_the_commit_outlives_a_machine_with_three(self):
        if run([*named("large"), "true"]).returncode != 0:
            skip_case(self, "it can't give a launcher a host name of its own")
        # By their node ranks, these three would hold only each other's copies.
        together = [1, 3, 5]
        self.count = 7
        self.hold("making", 1, range(7))
        for host in range(7):
            self.launch(host, prefix=named("large" if host in together else f"small{host}"))
        self.wait_for("held making 1", range(7))
        self.crash(together)
        self.release()
        self.assert_ends(8, failing=together)


if __name__ == "__main__":
    unittest.main()
