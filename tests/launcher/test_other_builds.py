"""A process of another build never gets into a job, unless the job allows that."""

import os
import shutil
import signal
import struct
import unittest
from pathlib import Path

from test_joining import JoiningTest

REFUSAL = "another build of the program.*RELAY_COMMANDS_DIFFER=1"
# The type and the name of the ELF note that has the build id.
BUILD_ID, OWNER = struct.pack("=I", 3), b"GNU\0"


class OtherBuilds(JoiningTest):
    """Every host runs ./program, in a folder of its own."""

    def setUp(self):
        super().setUp()
        self.build = bytearray(Path(self.command[0]).read_bytes())
        self.type_at = self.build.find(BUILD_ID + OWNER, 0, 4096)
        self.original = self.command[0]
        self.command = ["sh", "-c", f'cd {self.folder}/host$RELAY_NODE_RANK && exec "$@"', "-",
                        "./program", *self.command[1:]]
        self.install(range(4))

    def install(self, hosts):
        for host in hosts:
            path = self.folder / f"host{host}/program"
            path.parent.mkdir(exist_ok=True)
            path.unlink(missing_ok=True)
            path.write_bytes(self.build)
            shutil.copymode(self.original, path)

    def rebuild(self, host):
        if self.type_at >= 0:
            self.build[self.type_at + len(BUILD_ID + OWNER)] ^= 1
        else:
            self.build += b"more"
        self.install([host])

    def assert_only_the_same_build_joins(self):
        self.start_job(2)
        stranger = self.knock(2, self.address_by(1))
        self.join(3, self.address_by(1))
        self.release()
        self.assert_ends(6)
        self.assertNotEqual(stranger.finish(), 0)
        self.assertRegex(stranger.lines(1)[0], REFUSAL)

    def test_a_new_host_is_refused_and_the_job_goes_on(self):
        self.rebuild(2)
        self.assert_only_the_same_build_joins()

    def test_also_if_the_linker_has_left_no_build_id(self):
        if self.type_at >= 0:
            self.build[self.type_at:self.type_at + len(BUILD_ID)] = bytes(len(BUILD_ID))
        self.type_at = -1
        self.install(range(4))
        self.rebuild(2)
        self.assert_only_the_same_build_joins()

    def test_so_is_a_launcher_that_returns(self):
        self.start_job(3)
        self.crash([2])
        self.rebuild(2)
        self.launch(2)
        self.assertNotEqual(self.hosts[2].finish(), 0)
        self.release()
        self.assert_ends(4, failing=[2])
        self.assertRegex(self.log, REFUSAL)

    def test_a_job_does_not_start_with_two_builds(self):
        self.rebuild(1)
        for launcher in [self.start_node(host, 2, "-n", 1, *self.command) for host in range(2)]:
            self.assertNotEqual(launcher.finish(), 0)
            self.assertRegex(launcher.lines(1)[0], REFUSAL)

    def test_but_it_may_start_without_the_host_of_the_other(self):
        self.rebuild(1)
        self.count = 3
        for host in range(3):
            self.launch(host, "--min-nodes", 2)
        self.assert_ends(4, failing=[1])
        self.assertRegex(self.log, "node rank 1 .* had another build")

    def test_a_replacement_of_another_build_is_tried_only_once(self):
        self.command[2] = self.command[2].replace('exec "$@"', '{ "$@" || kill -ABRT $$; }')
        self.start_job(2, "--restart")
        self.rebuild(1)
        os.kill(self.hosts[1].children()[0], signal.SIGKILL)
        self.await_failure()
        self.release()
        self.assert_ends(3)
        self.assertEqual(self.log.count("restarting rank"), 1, self.log)

    def test_a_job_may_allow_it(self):
        self.rebuild(2)
        self.start_job(2, "--commands-differ")
        self.join(2, self.address_by(1), "--commands-differ")
        self.release()
        self.assert_ends(6)


class OtherLibraries(JoiningTest):
    """A host loads the libraries in a folder of its own."""

    def setUp(self):
        super().setUp()
        # Any library will do that has a build id, and runs no code of its own.
        maps = Path("/proc/self/maps").read_text().split()
        self.library = Path(next(word for word in maps if "/libm.so" in word)).read_bytes()
        folder = f"{self.folder}/host$RELAY_NODE_RANK"
        preload = f'LD_PRELOAD="$(echo {folder}/*)" exec "$@"'
        self.command = ["sh", "-c", preload, "-", *self.command]

    def install(self, host, name, edited=False):
        library = bytearray(self.library)
        library[library.index(BUILD_ID + OWNER) + len(BUILD_ID + OWNER)] ^= edited
        path = self.folder / f"host{host}" / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(library)

    def test_hosts_may_load_different_ones_but_not_two_builds_of_one(self):
        self.install(0, "libone.so")
        self.install(1, "libtwo.so", edited=True)
        self.install(2, "libone.so", edited=True)
        self.install(3, "libone.so")
        self.install(3, "libthree.so")
        self.start_job(2)
        stranger = self.knock(2, self.address_by(1))
        self.join(3, self.address_by(1))
        self.release()
        self.assert_ends(6)
        self.assertNotEqual(stranger.finish(), 0)
        self.assertRegex(stranger.lines(1)[0], "another build of libone.so.*COMMANDS_DIFFER=1")

    def test_a_job_starts_with_two_builds_of_one_only_if_it_allows_that(self):
        self.install(0, "libone.so")
        self.install(1, "libone.so", edited=True)
        for launcher in [self.start_node(host, 2, "-n", 1, *self.command) for host in range(2)]:
            self.assertNotEqual(launcher.finish(), 0)
            self.assertIn("another build of libone.so", launcher.lines(1)[0])
        self.start_job(2, "--commands-differ", RELAY_REJOIN="0")
        self.release()
        self.assert_ends(4)


if __name__ == "__main__":
    unittest.main()
