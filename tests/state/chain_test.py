"""A commit adds only what has changed, and is whole all the same. See chain/main.cpp."""

import json
import pathlib
import unittest

from programs import launcher, program, run, temporary_folder
from stored_formats import unpack

CONSTANT_BYTES = 4 * 100_000


def files_in(copy: pathlib.Path) -> list[pathlib.Path]:
    return sorted(copy.glob("commit-*/rank-*"))


class Chains(unittest.TestCase):
    def run_job(self, processes: int, *arguments: int, **variables: object) -> list[dict]:
        result = run([*launcher(processes, processes), program("state-chain"), *arguments],
                     {name: str(value) for name, value in variables.items()})
        self.assertEqual(result.returncode, 0, result)
        return [json.loads(line) for line in result.stdout.splitlines()]

    def assert_restored(self, lines: list[dict], commits: int, processes: int) -> None:
        self.assertEqual([line["is_right"] for line in lines if line.get("restored") == commits],
                         [True] * processes, lines)

    def copies_of_commits(self, commits: int) -> list[pathlib.Path]:
        folder = temporary_folder(self)
        self.run_job(3, commits, DIRECTORY=folder / "saved", COPIES=folder)
        return [folder / str(number + 1) for number in range(commits)]

    def test_the_folder_of_each_commit_restores_by_itself(self) -> None:
        for number, copy in enumerate(self.copies_of_commits(16), start=1):
            size = 1 + number % 4
            result = self.run_job(size, 0, DIRECTORY=copy, RELAY_RESUME=1)
            self.assert_restored(result, number, size)

    def test_so_does_a_chain_that_format_5_first_wrote(self) -> None:
        lines = self.run_job(2, 0, DIRECTORY=unpack(self, 5, "chain") / "saved", RELAY_RESUME=1,
                             SMALL=1)
        self.assert_restored(lines, 12, 2)

    def test_a_chain_comes_back_from_copies_and_from_parity(self) -> None:
        for coded in ["", "1"]:
            for commits in [2, 7, 12]:
                self.assert_restored(self.run_job(6, commits, 1, 4, CODED=coded), commits, 4)

    def test_packed_lists_add_only_their_new_elements_also_once_they_are_unpacked(self) -> None:
        for unpacked_at in [99, 9]:
            folder = temporary_folder(self)
            lines = self.run_job(2, 14, 1, LISTS=unpacked_at, DIRECTORY=folder / "saved",
                                 COPIES=folder)
            self.assert_restored(lines, 14, 1)
            self.assertEqual([line["is_packed"] for line in lines if line.get("restored") == 14],
                             [True])
            self.assertEqual([line["is_packed"] for line in lines if "committed" in line],
                             [phase < unpacked_at for phase in range(14)])
            first, *later = (sum(path.stat().st_size for path in folder.glob(f"{number}/*/rank-?"))
                             for number in range(1, 15))
            self.assertLess(sum(later), first / 2)

    def test_what_has_not_changed_is_not_written_again(self) -> None:
        sizes = {path.stat().st_ino: path.stat().st_size
                 for copy in self.copies_of_commits(30) for path in files_in(copy)}
        self.assertLess(sum(sizes.values()), 1.2 * CONSTANT_BYTES)

    def test_memory_stays_bounded_over_thousands_of_commits(self) -> None:
        lines = self.run_job(4, 2000, 2)
        held = [line["held_bytes"] for line in lines if "committed" in line]
        self.assertLess(max(held), 1.03 * held[0])
        self.assert_restored(lines, 2000, 3)

    def test_and_so_does_the_folder(self) -> None:
        for copy in self.copies_of_commits(200):
            files = files_in(copy)
            self.assertLessEqual(len(files), 3 * (1 + 3 * 6))
            self.assertLess(sum(path.stat().st_size for path in files), 1.1 * CONSTANT_BYTES)


if __name__ == "__main__":
    unittest.main()
