"""A program that calls progress() does not compile, and is told what to write instead."""

import os
import subprocess
import unittest

PROGRAM = """#include <relay/updates/updates.hpp>
void call(relay::Updates& updates) { updates.%s(); }
"""


class Compiling(unittest.TestCase):
    def test_the_error_names_the_new_calls(self):
        includes = [f"-I{path}" for path in os.environ["RELAY_INCLUDES"].split(":")]
        command = [os.environ["CXX"], "-std=c++20", "-fsyntax-only", *includes, "-xc++", "-"]
        for call, advice in [("progress", r"Write serve\(\).*Write begin_and_serve\(\)"),
                             ("progress_while_blocked", r"write serve_while_blocked\(\)")]:
            with self.subTest(call):
                result = subprocess.run(command, input=PROGRAM % call, capture_output=True,
                                        text=True, env={**os.environ, "LC_ALL": "C"}, check=False)
                self.assertNotEqual(result.returncode, 0)
                self.assertRegex(result.stderr, f"error.*{advice}")


if __name__ == "__main__":
    unittest.main()
