"""A directory of any release opens whole, in a job of any size. See formats/README.md."""

import unittest

from programs import launcher, program, run
from stored_formats import FORMATS, LATEST, format_of, unpack

ENTRIES = 5 * 60


def contents_of(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def go_on(processes, directory, *arguments, **variables):
    if format_of(directory / variables.get("SUBFOLDER", ".")) <= 2:
        variables["TRUST_OLD_STRUCTS"] = "1"
    return run([*launcher(processes), program("state-formats"), directory, *arguments],
               {"RELAY_RESUME": "3", **variables})


class EveryFormat(unittest.TestCase):
    def assert_goes_on(self, directory, processes, restored, end, **variables):
        result = go_on(processes, directory, end, **variables)
        self.assertEqual(result.returncode, 0, result)
        lines = result.stdout.splitlines()
        self.assertEqual([line for line in lines if not line.startswith("right ")],
                         [f"restored {restored}"])
        self.assertEqual(sum(int(line[6:]) for line in lines if line.startswith("right ")), ENTRIES)

    def test_a_commit_is_restored_and_left_as_it_is(self):
        for number in FORMATS:
            directory = unpack(self, number) / "whole"
            for processes in [1, 4]:
                with self.subTest(format=number, processes=processes):
                    self.assert_goes_on(directory, processes, restored=3, end=3)
                    self.assertEqual(format_of(directory), number)

    def test_the_next_commit_is_of_the_latest_format(self):
        for number in FORMATS:
            with self.subTest(format=number):
                directory = unpack(self, number) / "whole"
                self.assert_goes_on(directory, 2, restored=3, end=5)
                self.assertEqual(format_of(directory), LATEST)
                self.assert_goes_on(directory, 3, restored=5, end=5)

    def test_the_folders_of_several_unnamed_checkpoints_open(self):
        for number in FORMATS:
            with self.subTest(format=number):
                first = unpack(self, number) / "whole"
                (unpack(self, number) / "half").rename(first / "checkpoints-2")
                self.assert_goes_on(first, 2, restored=3, end=3)
                self.assert_goes_on(first, 2, restored=3, end=5, SUBFOLDER=".")
                self.assert_goes_on(first, 3, restored=3, end=4, SUBFOLDER="checkpoints-2")

    def test_structs_of_the_first_two_formats_open_only_if_the_program_vouches_for_them(self):
        for number in [1, 2]:
            with self.subTest(format=number):
                directory = unpack(self, number) / "whole"
                before = contents_of(directory)
                result = run([*launcher(1), program("state-formats"), directory, 3],
                             {"RELAY_RESUME": "3"})
                self.assertRegex(result.stdout, "^failed: .*set the option trusts_old_structs")
                self.assertEqual(contents_of(directory), before)

    def test_half_a_phase_is_resumed(self):
        for number in FORMATS:
            with self.subTest(format=number):
                self.assert_goes_on(unpack(self, number) / "half", 4, restored=3, end=4)

    def test_and_so_it_is_after_another_loss(self):
        for number in FORMATS:
            with self.subTest(format=number):
                directory = unpack(self, number) / "half"
                go_on(3, directory, 4, "doomed")
                self.assert_goes_on(directory, 2, restored=3, end=4)

    def test_and_through_a_loss_that_the_job_outlives(self):
        for number in FORMATS:
            with self.subTest(format=number):
                result = go_on(3, unpack(self, number) / "half", 4, "struck")
                right = [int(line[6:]) for line in result.stdout.splitlines()
                         if not line.startswith("restored")]
                self.assertEqual((len(right), sum(right)), (2, ENTRIES), result)

    def test_keys_are_compared_even_if_arguments_were_digested_in_another_way(self):
        for number in [2, 3, 4]:
            with self.subTest(format=number):
                directory = unpack(self, number) / "half"
                result = go_on(2, directory, 4, "reordered")
                self.assertRegex(result.stdout, "failed: .*other updates than before the loss")
                self.assert_goes_on(directory, 2, restored=3, end=4)

    def test_other_types_are_refused(self):
        for number in FORMATS:
            with self.subTest(format=number):
                directory = unpack(self, number) / "whole"
                before = contents_of(directory)
                result = run([*launcher(1), program("state-cases"), "phases", directory, 5])
                self.assertRegex(result.stdout, "^failed, misuse: .*other containers or values")
                self.assertEqual(contents_of(directory), before)
                self.assert_goes_on(directory, 1, restored=3, end=3)

    def test_a_newer_format_is_not_called_damaged(self):
        directory = unpack(self, FORMATS[-1]) / "whole"
        for path in directory.glob("commit-*/manifest*"):
            path.write_bytes(b"Relay commit, format 99\n")
        before = contents_of(directory)
        result = run([*launcher(1), program("state-formats"), directory, 3])
        self.assertEqual(contents_of(directory), before)
        self.assertIn("format 99, which a newer Relay wrote", result.stdout)


class Clang(unittest.TestCase):
    def test_a_struct_inside_a_lambda_opens_though_that_has_another_number_now(self):
        folder = unpack(self, 2, "lambda")
        alone = ["env", "RELAY_LAUNCHER=none", program("state-lambda")]
        result = run(alone, cwd=folder)
        self.assertEqual(result.returncode, 0, result)
        self.assertEqual(format_of(folder / "saved"), 2)
        self.assertNotEqual(run([*alone, "other"], cwd=folder).returncode, 0)


if __name__ == "__main__":
    unittest.main()
