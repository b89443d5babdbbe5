"""A user without root, with an empty home folder and a bare environment."""

import os
import pathlib
import pwd
import shutil
import subprocess
import tempfile

from programs import SOURCE

BUILD = pathlib.Path(os.environ["RELAY_BUILD"])
TIMEOUT_S = 1500

# The consumer's programs, by language.
PROGRAMS = {"CXX": ["uses-relay-hpp"], "C": ["uses-relay-h", "uses-convey-h"]}
COMPILERS = [{"CC": "gcc", "CXX": "g++"}, {"CC": "clang", "CXX": "clang++"}]


class User:
    """Root acts as `nobody`, and anyone else as themselves."""

    def __init__(self, add_cleanup):
        folder = tempfile.TemporaryDirectory()
        add_cleanup(folder.cleanup)
        self.home = pathlib.Path(folder.name)
        self.identity = {}
        if os.geteuid() == 0:
            nobody = pwd.getpwnam("nobody")
            self.identity = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
        self.take(self.home)

    def take(self, folder):
        if self.identity:
            owner = f"{self.identity['user']}:{self.identity['group']}"
            subprocess.run(["chown", "-R", "-h", owner, folder], check=True)
        return folder

    def copy(self, folder, name):
        """A copy of a folder of the source, which this user may be unable to read where it is."""
        def made_here(parent, names):
            patterns = ["build*", "*.egg-info", ".*"] if parent == str(SOURCE) else ["*.egg-info"]
            return shutil.ignore_patterns(*patterns)(parent, names)

        return self.take(shutil.copytree(folder, self.home / name, ignore=made_here))

    def attempt(self, *command, **environment):
        basics = {"PATH": os.defpath, "HOME": str(self.home),
                  "CMAKE_BUILD_PARALLEL_LEVEL": os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", "2")}
        return subprocess.run(command, cwd=self.home, env={**basics, **environment}, text=True,
                              capture_output=True, timeout=TIMEOUT_S, **self.identity)

    def run(self, *command, **environment):
        """Returns the output of a command that must succeed."""
        ended = self.attempt(*command, **environment)
        assert ended.returncode == 0, f"{command} failed:\n{ended.stdout}\n{ended.stderr}"
        return ended.stdout

    def build_consumer(self, name, *definitions, **compilers):
        """Builds a copy of consumer/ with CMake, and returns the build folder."""
        project = self.copy(SOURCE / "tests/packaging/consumer", name)
        self.run("cmake", "-S", project, "-B", project / "build", *definitions, **compilers)
        self.run("cmake", "--build", project / "build")
        return project / "build"

    def check_consumer(self, launcher, program):
        output = self.run(launcher, "run", "-n", "4", "--emulate-nodes", "2", program)
        assert output == "4 present\n", output
