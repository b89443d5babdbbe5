"""What a job has committed is read without a job, from C++ and by `relay inspect`."""

import collections
import json
import shutil
import unittest

from programs import clean_environment, launcher, program, run, temporary_folder
from stored_formats import FORMATS, unpack

PROGRAM = program("results-program")


def lines_of(*command, **variables):
    return sorted(run(command, env=clean_environment(**variables)).stdout.splitlines())


def inspect(directory, *flags):
    result = run([program("relay"), "inspect", directory, "--json", *flags])
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


class ResultsTest(unittest.TestCase):
    def setUp(self):
        self.saved = temporary_folder(self) / "saved"

    def write(self, phases, processes=3, **variables):
        return lines_of(*launcher(processes), PROGRAM, "write", self.saved, phases, **variables)

    def assert_refused(self, pattern, *arguments):
        (line,) = lines_of(PROGRAM, *arguments)
        self.assertRegex(line, f"^threw: .*{pattern}")


class Reading(ResultsTest):
    def test_it_gives_what_the_containers_held_after_any_chain_of_changes(self):
        for phases in 1, 2, 6, 13:
            with self.subTest(phases=phases):
                held = self.write(phases)
                self.assertGreater(len(held), 5900)
                self.assertEqual(lines_of(PROGRAM, "read", self.saved), held)
                code, (report,) = inspect(self.saved)
                self.assertEqual((code, report["phases"], report["is_verified"]), (0, phases, True))
                counts = collections.Counter(line.split()[0] for line in held)
                # The text of an optional does not tell its size.
                self.assertEqual({one["name"] or "depths": one["entries"]
                                  for one in report["containers"]},
                                 dict(counts) | {"weights": None, "empty": 0})
                if phases == 6:
                    self.assertTrue(list(self.saved.glob("*/commit-*/rank-0-of-*")), "no chain")
                shutil.rmtree(self.saved)

    def test_and_after_a_job_of_another_size_has_gone_on(self):
        self.write(2)
        held = self.write(5, processes=2, RELAY_RESUME="2")
        self.assertEqual(lines_of(PROGRAM, "read", self.saved), held)

    def test_containers_of_later_stages_follow_the_first_also_while_a_job_only_carries_them(self):
        def go_on(processes, end, quirk, **variables):
            lines_of(*launcher(processes), program("state-cases"), "later", end, quirk,
                     RELAY_CHECKPOINT_DIR=str(self.saved), **variables)
            code, (report,) = inspect(self.saved)
            self.assertEqual((code, report["phases"]), (0, end))
            return [(one["number"], one["operation"], one["entries"])
                    for one in report["containers"]]

        with_lists = [(0, "add", 500), (1, "append", 7)]
        self.assertEqual(go_on(3, 3, "none"), with_lists)
        self.assertEqual(go_on(2, 4, "first-only", RELAY_RESUME="3"), with_lists)
        shutil.rmtree(self.saved)
        self.assertEqual(go_on(3, 6, "none"), [(0, "add", 500), (2, "add", 1)])
        self.assertEqual(lines_of(PROGRAM, "words", self.saved, 2), [f"words 0 {499 * 500 + 60}"])

    def test_reading_changes_nothing(self):
        def contents():
            return {path: path.is_file() and path.read_bytes() for path in self.saved.rglob("*")}

        self.write(2)
        before = contents()
        lines_of(PROGRAM, "read", self.saved)
        inspect(self.saved)
        self.assertEqual(contents(), before)

    def test_what_is_not_there_is_refused(self):
        self.assert_refused("is no directory", "read", self.saved)
        self.assert_refused("has no commit", "read", self.saved.parent)
        self.write(1)
        self.assert_refused('no container "depths". It has "counts", "edges", .*number 4,',
                            "words", self.saved, "depths")
        self.assert_refused("no container number 8", "words", self.saved, 8)
        self.assert_refused("is a map from uint64 to int32, and not an array of uint64",
                            "words", self.saved, "counts", "trust")

    def test_of_several_checkpoints_one_must_be_chosen(self):
        held = self.write(1)
        self.write(2, WORK="other")
        self.assert_refused("several Checkpoints.*commit-of-other, .*commit-of-sample",
                            "read", self.saved)
        self.assertEqual(lines_of(PROGRAM, "read", self.saved / "commit-of-sample"), held)
        self.assertEqual([report["phases"] for report in inspect(self.saved)[1]], [2, 1])

    def test_a_file_that_is_named_like_a_folder_of_commits_hides_none(self):
        held = self.write(1)
        (self.saved / "commit-of-sample.tar").touch()
        (self.saved / "commit-of-latest").symlink_to("nowhere")
        self.assertEqual(lines_of(PROGRAM, "read", self.saved), held)
        self.assertEqual(inspect(self.saved)[0], 0)

    def test_also_if_one_has_no_name(self):
        held = self.write(1, WORK="")
        self.write(2)
        for spelling in self.saved, f"{self.saved}/":
            self.assert_refused(r"several Checkpoints.*saved/\., .*commit-of-sample",
                                "read", spelling)
        self.assertEqual(lines_of(PROGRAM, "read", f"{self.saved}/."), held)


class Names(ResultsTest):
    def test_two_containers_can_not_have_one(self):
        self.assertIn("two containers with the name counts", self.write(1, EDGES="counts")[0])

    def test_a_container_may_gain_one_but_not_change_it(self):
        self.write(1, COUNTS="")
        held = self.write(2, RELAY_RESUME="1")
        self.assertEqual(lines_of(PROGRAM, "read", self.saved), held)
        self.assertIn("the container counts where this State has errors",
                      self.write(3, RELAY_RESUME="1", COUNTS="errors")[0])


class Damage(ResultsTest):
    def test_a_changed_or_missing_file_is_named(self):
        self.write(2)
        files = [path for path in self.saved.glob("*/commit-*/*") if path.stat().st_size]
        self.assertGreaterEqual(len(files), 5)
        for path in files:
            sound = path.read_bytes()
            for harm in (lambda: path.write_bytes(sound[:40] + bytes([sound[40] ^ 1]) + sound[41:]),
                         path.unlink):
                with self.subTest(file=path.name):
                    harm()
                    code, (report,) = inspect(self.saved)
                    self.assertEqual((code, report["is_verified"]), (1, False))
                    self.assertIn(str(path), " ".join(report["faults"]))
                    if not path.name.startswith("manifest"):
                        self.assertRegex("\n".join(lines_of(PROGRAM, "read", self.saved)),
                                         f"threw: .*{path}")
                        self.assertEqual(inspect(self.saved, "--no-verify")[0], 0)
                path.write_bytes(sound)

    def test_so_are_all_at_once_also_those_of_the_start_of_half_a_phase(self):
        for folder in unpack(self, 6, "half").iterdir():
            files = [path for path in folder.glob("commit-*/rank-*") if path.stat().st_size]
            self.assertEqual(inspect(folder)[0], 0)
            for path in files:
                path.unlink()
            code, (report,) = inspect(folder)
            self.assertEqual(code, 1)
            for path in files:
                self.assertIn(f"{path} ", " ".join(report["faults"]))


class Formats(ResultsTest):
    def test_each_opens_by_the_number_of_a_container(self):
        expected = sorted(f"words {key} {2 * (1000 + key)}" for key in range(60))
        for number in FORMATS:
            with self.subTest(format=number):
                whole, half = (unpack(self, number) / kind for kind in ("whole", "half"))
                trust = ["trust"] if number <= 2 else []
                if trust:
                    self.assert_refused("set the option trusts_old_types", "words", whole, 1)
                self.assertEqual(lines_of(PROGRAM, "words", whole, 1, *trust), expected)
                self.assert_refused("has half a phase: 3 whole phases", "words", half, 1, *trust)
                self.assertEqual(lines_of(PROGRAM, "words", half, 1, "half", *trust), expected)

                for folder in whole, half:
                    code, (report,) = inspect(folder)
                    self.assertEqual((code, report["format"], report["has_half_a_phase"]),
                                     (0, number, folder == half))
                    self.assertEqual([one["entries"] for one in report["containers"]],
                                     [None if trust else 60] * 5)

    def test_an_array_whose_owners_have_moved_has_each_index_once(self):
        lines = lines_of(PROGRAM, "words", unpack(self, 4, "moved") / "array", 0, "half")
        self.assertEqual(sorted(int(line.split()[1]) for line in lines), list(range(1009)))

    def test_the_listing_is_for_people(self):
        listing = run([program("relay"), "inspect", unpack(self, 5) / "half"]).stdout
        self.assertRegex(listing, r"3 whole phases, and \d of the 9 slices of the next. Format 5")
        self.assertRegex(listing, r"4 +- +60 .* a map from formats::Place\{contig: uint32")
        self.assertTrue(listing.endswith("  verified\n"), listing)


if __name__ == "__main__":
    unittest.main()
