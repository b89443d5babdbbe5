"""A resumable call that a loss would make wrong does not compile, and the error says why."""

import os
import pathlib
import subprocess
import unittest

SOURCE = pathlib.Path(__file__).with_name("misuse_of_slices.cpp")


class Compiling(unittest.TestCase):
    def errors_of(self, case):
        result = subprocess.run([os.environ["CXX"], "-std=c++20", "-fsyntax-only",
                                 f"-I{os.environ['RELAY_INCLUDES']}", f"-DCASE={case}", SOURCE],
                                capture_output=True, text=True, env={**os.environ, "LC_ALL": "C"},
                                check=False)
        self.assertEqual(result.returncode == 0, case == 0, result.stderr)
        return "\n".join(line for line in result.stderr.splitlines() if "error" in line)

    def expect(self, cases, words):
        for case in cases:
            with self.subTest(case):
                self.assertRegex(self.errors_of(case), words)

    def test_relays_own_objects_and_unsaved_ones_are_writable(self):
        self.assertEqual(self.errors_of(0), "")

    def test_the_function_captures_nothing(self):
        self.expect([1, 2, 3], "must capture nothing.*relay::Array")

    def test_other_arguments_are_const_however_they_are_passed(self):
        self.expect([4, 5, 6], "are const.*relay::Array")

    def test_the_call_names_its_phase_before_its_slices(self):
        self.expect([7, 8], "which phase it is")
        self.expect([9], "no matching")


if __name__ == "__main__":
    unittest.main()
