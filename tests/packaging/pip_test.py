"""pip installs the Python package and the launcher from the sdist, with no package index.

It builds with Clang and warnings as errors, since the other tests of the package are GCC's build. For the
same reason it uses OLDEST_PYTHON if that names one: the oldest that the package accepts, with NumPy,
pybind11, setuptools and wheel.
"""

import os
import re
import shutil
import sys
import unittest

from programs import SOURCE, skip_case
from user import User


class Pip(unittest.TestCase):
    def test_a_venv_gets_a_package_and_a_launcher_that_need_no_checkout(self):
        user = User(self.addCleanup)
        checkout = user.copy(SOURCE, "checkout")
        venv = user.home / "venv"
        oldest = os.environ.get("OLDEST_PYTHON")
        if oldest:
            least = re.search(r'requires-python = ">=(.*)"', (SOURCE / "pyproject.toml").read_text())
            self.assertIn(f"Python {least[1]}.", user.run(oldest, "--version"))
        # An old Python would bring a setuptools that hides the newer one.
        user.run(oldest or sys.executable, "-m", "venv", "--system-site-packages", venv,
                 *(["--without-pip"] if oldest else []))
        user.run("env", "-C", checkout, venv / "bin/python", "-c",
                 f"from setuptools import build_meta; build_meta.build_sdist('{user.home}')")
        example = shutil.copy(checkout / "examples/histogram.py", user.home)
        shutil.rmtree(checkout)
        [sdist] = user.home.glob("*.tar.gz")
        user.run(venv / "bin/python", "-m", "pip", "install", "--no-build-isolation", "--no-index", sdist,
                 CXX="clang++", CMAKE_ARGS="-DRELAY_WARNINGS_AS_ERRORS=ON")

        output = user.run("relay", "run", "-n", "4", "--emulate-nodes", "2", "python", example,
                          PATH=str(venv / "bin"))
        self.assertEqual(output, "4 processes counted 1600000 samples\n")

        user.run(venv / "bin/python", "-c", "import importlib, pkgutil, relay\n"
                 "for module in pkgutil.iter_modules(relay.__path__):\n"
                 "    importlib.import_module('relay.' + module.name)")

        # Here the agent comes out of the package's own library.
        for mpirun in (["mpirun.openmpi", "--oversubscribe"], ["mpiexec.mpich"]):
            with self.subTest(mpirun[0]):
                if not shutil.which(mpirun[0]):
                    skip_case(self, f"there is no {mpirun[0]}")
                self.assertEqual(user.run(*mpirun, "-n", "4", venv / "bin/python", example), output)

        versions = user.run(venv / "bin/python", "-c", "import importlib.metadata as m, relay; "
                            "print(relay.__version__, m.version('relay-conveyor'))").split()
        self.assertEqual(versions[0], versions[1])

        ignored_signals = ["grep", "SigIgn", "/proc/self/status"]
        launched = user.attempt(venv / "bin/relay", "run", "-n", "1", *ignored_signals)
        self.assertEqual(launched.stdout, user.run(*ignored_signals))
        self.assertIn("rank 0 exited with code 0: it ended before it had joined", launched.stderr)


if __name__ == "__main__":
    unittest.main()
