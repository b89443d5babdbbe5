"""On a bare Debian, scripts/install-packages asks for all that the documents go on to use."""

import unittest

from programs import SOURCE
from user import User

STAND_INS = {"dpkg-query": "exit 1", "apt-get": 'echo "$@" >>"$HOME/asked"'}


class BareDebian(unittest.TestCase):
    def install(self, sudo):
        self.user = User(self.addCleanup)
        tools = self.user.home / "tools"
        tools.mkdir()
        for name, script in {**STAND_INS, "sudo": sudo}.items():
            (tools / name).write_text(f"#!/bin/sh\n{script}\n")
            (tools / name).chmod(0o755)
        self.user.take(tools)
        scripts = self.user.copy(SOURCE / "scripts", "scripts")
        return self.user.attempt(scripts / "install-packages", PATH=f"{tools}:/usr/bin:/bin")

    def test_gets_pkg_config_and_the_tool_that_cmake_builds_with_by_default(self):
        self.assertEqual(self.install(sudo='exec "$@"').returncode, 0)
        asked = set((self.user.home / "asked").read_text().split())
        self.assertEqual({"make", "pkg-config"} - asked, set())

    def test_a_user_who_may_not_use_sudo_is_told_what_to_do(self):
        ended = self.install(sudo="exit 1")
        self.assertNotEqual(ended.returncode, 0)
        self.assertIn("docs/installing.md", ended.stderr)


if __name__ == "__main__":
    unittest.main()
