"""A machine counts as one node for a commit's copies, however many launchers or names it has."""

import unittest

from gated import GatedTest
from programs import program, run, skip_case


def named(host_name):
    return ["unshare", "-ru", "sh", "-c", 'hostname "$0" && exec "$@"', host_name]


class SeveralLaunchers(GatedTest):
    def start_on(self, machines):
        if run([*named("large"), "true"]).returncode != 0:
            skip_case(self, "it can't give a launcher a host name of its own")
        self.count = len(machines)
        self.hold("making", 1, range(self.count))
        for host, machine in enumerate(machines):
            self.launch(host, prefix=named(machine))
        self.wait_for("held making 1", range(self.count))

    def assert_outlives(self, lost, machines):
        self.start_on(machines)
        self.crash(lost)
        self.release()
        self.assert_ends(2 * (self.count - len(lost)), failing=lost)

    def test_the_commit_outlives_a_machine_with_three(self):
        # By their node ranks, these three would hold only each other's copies.
        self.assert_outlives([1, 3, 5], machines="axbxcxd")

    def test_on_two_machines_it_outlives_one_launcher_of_each(self):
        self.assert_outlives([1, 4], machines="aaabbb")

    def test_so_do_the_copies_that_a_restore_has_made(self):
        self.command = [program("launcher-gated-samples"), self.folder, "again"]
        self.start_on("aaabbbb")
        self.crash([6])
        self.hold("restoring", 1, range(6))
        self.release()
        self.wait_for("held restoring 1", range(6))
        self.said[:] = [entry for entry in self.said if entry[1] != "held making 1"]
        self.hold("making", 1, range(6))
        self.release("restoring", 1)
        self.wait_for("held making 1", range(6))
        self.crash([0, 5])
        self.release()
        self.assertEqual(self.finish()[1], 0, self.log)
        self.assertEqual(self.numbers_after("total"), [(0, 3007), (1, 6007), (2, 9007)])


class Pods(GatedTest):
    """Each launcher has a host name of its own, and the boot id of its machine."""

    def start_on(self, machines):
        script = 'hostname "$0" && mount --bind "$1" /proc/sys/kernel/random/boot_id && shift && '
        prefixes = [["unshare", "-rum", "sh", "-c", script + 'exec "$@"', f"pod{host}",
                     self.folder / machine] for host, machine in enumerate(machines)]
        for machine in machines:
            (self.folder / machine).write_text(machine)
        if run([*prefixes[0], "true"]).returncode != 0:
            skip_case(self, "it can't give a launcher a boot id of its own")
        self.count = len(machines)
        self.hold("making", 1, range(self.count))
        for host, prefix in enumerate(prefixes):
            self.launch(host, prefix=prefix)
        self.wait_for("held making 1", range(self.count))

    def test_the_commit_outlives_a_machine_with_three(self):
        self.start_on("axbxcxd")
        self.crash([1, 3, 5])
        self.release()
        self.assert_ends(8, failing=[1, 3, 5])

    def test_clones_of_one_snapshot_outlive_any_two(self):
        self.start_on("aaaab")
        self.crash([1, 4])
        self.release()
        self.assert_ends(6, failing=[1, 4])


if __name__ == "__main__":
    unittest.main()
