"""The Debian package, unpacked elsewhere, runs the main job and serves a CMake project."""

import shutil
import subprocess
import unittest

from programs import skip_case
from user import BUILD, User


class DebianPackage(unittest.TestCase):
    def test_it_names_its_libraries_and_runs_the_main_job(self):
        if not shutil.which("dpkg-shlibdeps"):
            skip_case(self, "there is no dpkg-shlibdeps")
        user = User(self.addCleanup)
        subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", user.home],
                       check=True, stdout=subprocess.DEVNULL)
        [package] = user.home.glob("relay-conveyor_*.deb")
        self.assertIn("libsodium", user.run("dpkg-deb", "--field", package, "Depends"))

        user.run("dpkg-deb", "--extract", package, "root")
        prefix = user.home / "root/usr"
        output = user.run("relay", "run", "-n", "4", "--emulate-nodes", "2", "relay-bench",
                          "--items", "10000", PATH=str(prefix / "bin"))
        self.assertIn("40,000 updates arrived exactly once", output)

        build = user.build_consumer("consumer", "-DLANGUAGE=CXX", f"-DCMAKE_PREFIX_PATH={prefix}")
        user.check_consumer(prefix / "bin/relay", build / "uses-relay-hpp")


if __name__ == "__main__":
    unittest.main()
