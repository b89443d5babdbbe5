"""A struct that is kept as a value does not compile unless it lists every field."""

import os
import pathlib
import subprocess
import unittest

SOURCE = pathlib.Path(__file__).with_name("misuse_of_fields.cpp")
ADVICE = r"Add this line inside it: RELAY_FIELDS\("


class Compiling(unittest.TestCase):
    def errors_of(self, case):
        includes = [f"-I{path}" for path in os.environ["RELAY_INCLUDES"].split(":")]
        result = subprocess.run([os.environ["CXX"], "-std=c++20", "-fsyntax-only", *includes,
                                 f"-DCASE={case}", SOURCE], capture_output=True, text=True,
                                env={**os.environ, "LC_ALL": "C"}, check=False)
        self.assertEqual(result.returncode == 0, case == 0, result.stderr)
        return "\n".join(line for line in result.stderr.splitlines() if "error" in line)

    def test_a_whole_list_compiles(self):
        self.assertEqual(self.errors_of(0), "")

    def test_a_missing_list_is_asked_for(self):
        for case, what in [(1, "value"), (2, "inner struct"), (3, "derived struct"),
                           (4, "pointer")]:
            with self.subTest(what):
                self.assertRegex(self.errors_of(case), ADVICE)

    def test_a_list_that_omits_a_field_does_not_compile(self):
        for case, words in [(5, "only 1 name"), (6, "redeclaration|redefinition"),
                            (7, "cannot decompose")]:
            with self.subTest(case):
                self.assertRegex(self.errors_of(case), words)

    def test_values_of_one_type_need_names_and_none_may_be_a_temporary(self):
        for case, words in [(10, "need names"), (11, "need names"), (12, "no matching")]:
            with self.subTest(case):
                self.assertRegex(self.errors_of(case), words)


if __name__ == "__main__":
    unittest.main()
