"""One list gets most of all appends. See long_list/main.cpp."""

import json
import unittest

from programs import launcher, program, run, temporary_folder

FEW_KEYS = 100
MANY_KEYS = 10_000_000


class LongListCase(unittest.TestCase):
    def run_job(self, processes: int, *arguments: int, **variables: object) -> list[dict]:
        result = run([*launcher(processes, processes), program("state-long-list"), *arguments],
                     {name: str(value) for name, value in variables.items()})
        self.assertEqual(result.returncode, 0, result)
        lines = [json.loads(line) for line in result.stdout.splitlines()]
        self.assertEqual([line for line in lines if not line["is_right"]], [])
        return lines

    def assert_restores(self, lines: list[dict], phases: list[int]) -> None:
        self.assertEqual(sorted({line["restored"] for line in lines if "restored" in line}), phases)


class Losses(LongListCase):
    def test_it_is_back_after_a_kill_in_every_phase(self) -> None:
        for keys, variables in [(FEW_KEYS, {"CODED": 1}), (MANY_KEYS, {"NO_LOG": 1})]:
            lines = self.run_job(6, 4, 3_400_000, 400_000, keys, KILL_EVERY=1, **variables)
            self.assert_restores(lines, [0, 1, 2, 3])

    def test_so_is_a_chain_of_its_ends(self) -> None:
        for variables in [{}, {"UNPACK_IN": 2}]:
            lines = self.run_job(4, 7, 3_400_000, 200_000, MANY_KEYS, KILL_EVERY=3, **variables)
            self.assert_restores(lines, [0, 3, 6])

    def test_jobs_of_other_sizes_go_on_from_its_directory(self) -> None:
        folder = temporary_folder(self)
        for done, processes in [(0, 3), (2, 1), (4, 2)]:
            lines = self.run_job(processes, done + 2, 3_000_000, 400_000, MANY_KEYS,
                                 DIRECTORY=folder, **({"RELAY_RESUME": 1} if done else {}))
            self.assert_restores(lines, [done])


class Memory(LongListCase):
    ELEMENTS = 24_000_000
    PLAIN_BYTES = 8 * ELEMENTS
    # The process itself, its log, and the vector that the list is at first.
    FIXED_BYTES = 72 << 20

    def assert_small(self, line: dict, commits: int) -> None:
        self.assertLess(line["held_bytes"], commits * 0.4 * self.PLAIN_BYTES)
        self.assertLess(line["peak_bytes"],
                        self.PLAIN_BYTES + line["held_bytes"] + self.FIXED_BYTES)

    def test_it_takes_its_own_size_and_its_code(self) -> None:
        for variables in [{}, {"NO_LOG": 1}]:
            arguments = (1, 1, self.ELEMENTS, 1, FEW_KEYS)
            folder = temporary_folder(self)
            self.assert_small(self.run_job(*arguments, DIRECTORY=folder, **variables)[-1], 1)
            restored = self.run_job(*arguments, DIRECTORY=folder, RELAY_RESUME=1)
            self.assert_restores(restored, [1])
            # It holds the commit that it has read beside its own.
            self.assert_small(restored[0], 2)


if __name__ == "__main__":
    unittest.main()
