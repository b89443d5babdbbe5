"""What is right in a calm run is right after a commit of slices. See halves/main.cpp."""

import re
import unittest

from programs import launcher, program, run, temporary_folder
from stored_formats import unpack

SLICES = 60


class HalfTest(unittest.TestCase):
    def tell(self, story, processes=5, flags=(), **variables):
        variables = {"RELAY_COMMIT_INTERVAL_S": 0} | variables
        command = [*launcher(processes, processes), *flags, program("state-halves"), *story.split()]
        return run(command, {name: str(value) for name, value in variables.items()})

    def assert_gives(self, story, expected, most_made=SLICES, **settings):
        result = self.tell(story, **settings)
        said = re.fullmatch(r"result (\d+) made (\d+)\n", result.stdout)
        self.assertTrue(said, result)
        self.assertEqual(int(said[1]), expected, result)
        self.assertLessEqual(int(said[2]), most_made, result)
        return result

    def assert_goes_on(self, story, expected):
        """Without making the finished slices again, from memory and from a directory."""
        self.assert_gives(story, expected, LOSSES=2, most_made=SLICES // 2)
        flags = ["--checkpoint-dir", temporary_folder(self) / "saved"]
        self.tell(story, flags=flags, LOSSES=1, DOOMED=1)
        self.assert_gives(story, expected, processes=4, flags=[*flags, "--resume"], LOSSES=2,
                          most_made=SLICES // 2)


class SeesTheStart(HalfTest):
    def test_a_read_before_the_call(self):
        self.assert_goes_on("read few", 30000 + 100 * 3 * SLICES + 10000 + SLICES)
        self.assert_goes_on("read many", 30000 + 10000 * 3 * SLICES + 10000 + SLICES)

    def test_later_containers_that_are_destroyed_or_made_before_the_call(self):
        self.assert_goes_on("stages", 1000 * SLICES)

    def test_a_container_that_the_slices_have_emptied(self):
        self.assert_goes_on("emptied", 10)
        self.assert_goes_on("struck-off", 0)

    def test_sets_that_are_finished_after_the_restore(self):
        self.assert_goes_on("sets", 0)

    def test_what_precedes_a_call_that_has_committed_a_phase_counts_once(self):
        self.assert_goes_on("repeated phases", 11)
        self.assert_goes_on("repeated until", 11)
        self.assert_goes_on("between", 2 * SLICES + 1)
        self.assert_gives("between adapted", 2 * SLICES + 1, LOSSES=1)

    def test_a_larger_job_shares_out_what_it_carries_along(self):
        for story in ["spread all", "spread few"]:
            flags = ["--checkpoint-dir", temporary_folder(self) / "saved"]
            self.tell(story, processes=1, flags=flags, LOSSES=1)
            self.assert_gives(story, 0, processes=8, flags=[*flags, "--resume"], RELAY_COPIES=0,
                              most_made=SLICES - 10)

    def test_and_outlives_losses_after_that(self):
        flags = ["--checkpoint-dir", temporary_folder(self) / "saved"]
        self.tell("read few", processes=1, flags=flags, LOSSES=1)
        self.assert_gives("read few", 40000 + 301 * SLICES, flags=[*flags, "--resume"], LOSSES=2,
                          most_made=SLICES // 2)

    def test_the_longest_interval_commits_no_slice(self):
        self.assert_gives("salt same", 100, LOSSES=1, ENDLESS_INTERVAL=1)
        log = self.tell("salt same", ENDLESS_INTERVAL=1, RELAY_LOG="info").stderr
        self.assertNotIn("saves a commit", log)

    def test_a_change_that_changes_nothing_at_the_start(self):
        self.assert_gives("beside before", SLICES, LOSSES=2, most_made=SLICES // 2)

    def test_so_does_a_directory_that_format_6_first_wrote(self):
        folder = unpack(self, 6, "half")
        for story, expected in [("read few", 40000 + 301 * SLICES), ("stages", 1000 * SLICES)]:
            flags = ["--checkpoint-dir", folder / story.split()[0], "--resume"]
            self.assert_gives(story, expected, flags=flags, most_made=SLICES - 10)


class StartsAgain(HalfTest):
    def test_with_other_values(self):
        self.assertIn("other values", self.assert_gives("salt other", 100, LOSSES=2).stderr)

    def test_but_not_with_the_same(self):
        self.assert_goes_on("salt same", 100)

    def test_with_another_number_of_slices(self):
        self.assert_gives("size", sum(range(1000)), LOSSES=1, most_made=SLICES + 4)

    def test_after_slices_have_changed_scratch_values_that_own_memory(self):
        self.assert_gives("filter", SLICES // 2, LOSSES=1)

    def test_if_a_process_has_no_room_to_commit_slices_and_that_costs_nobody(self):
        self.assertIn("no room to commit slices", self.assert_gives("cramped", SLICES + 5).stderr)

    def test_a_retry_that_lacks_an_update_from_before_the_call_is_refused(self):
        for story in ["beside after", "beside value-after"]:
            self.assertIn("has not made that change again", self.tell(story, LOSSES=1).stdout)


class Witness(HalfTest):
    WAYS = ["array", "map", "combined", "mail", "handle"]

    def test_slices_that_depend_on_the_jobs_size_start_again(self):
        for way in self.WAYS:
            result = self.assert_gives(f"witnessed {way}-by-size", 50 * SLICES, LOSSES=1,
                                       most_made=SLICES + 1)
            self.assertIn("gives other updates now", result.stderr)

    def test_others_go_on_and_the_witness_counts_once(self):
        for way in self.WAYS:
            self.assert_goes_on(f"witnessed {way}", 50 * SLICES)

    def test_so_do_slices_that_wait_for_an_answer_or_have_a_combiner(self):
        for way in ["asked", "own"]:
            self.assert_gives(f"in-turns {way}", 50 * SLICES, LOSSES=1, most_made=SLICES - 10)
        log = self.tell("in-turns own-by-size", LOSSES=1).stderr
        self.assertIn("gives other updates now", log)

    def test_a_container_that_is_new_in_the_phase_keeps_nothing_of_it(self):
        for variant in ["by-size", "alike"]:
            self.assert_gives(f"witnessed-later {variant}", 1000 + 2 * SLICES, LOSSES=1,
                              most_made=SLICES + 1)

    def test_a_calm_run_makes_no_slice_twice(self):
        self.assert_gives("witnessed map", 50 * SLICES, most_made=SLICES)


class NeverResumed(HalfTest):
    def test_a_new_job_gets_the_whole_phases(self):
        flags = ["--checkpoint-dir", temporary_folder(self) / "saved"]
        self.tell("rounds", flags=flags, LOSSES=1, DOOMED=1)
        for end, expected in [("one", SLICES), ("gather", 1), ("plain", 2 * SLICES),
                              ("plain-commit", 2 * SLICES)]:
            self.assert_gives(f"rounds {end}", expected, flags=[*flags, "--resume"])

    def test_half_a_phase_without_its_start_is_closed_until_the_call(self):
        flags = ["--checkpoint-dir", unpack(self, 5, "half") / "saved", "--resume"]
        for end in ["one", "gather", "plain"]:
            result = self.tell(f"rounds {end}", flags=flags)
            self.assertIn("half of a phase", result.stdout, result)
            self.assertNotIn("result", result.stdout)
        self.assert_gives("rounds", 2 * SLICES, flags=flags, LOSSES=2, most_made=SLICES // 2)


class PlantedErrors(HalfTest):
    def test_entries_that_a_restore_drops(self):
        said = self.tell("flaw dealing", LOSSES=1).stdout
        self.assertIn("a restore gives what was committed", said)

    def test_changes_that_a_commit_overlooks(self):
        self.assertIn("a commit saves all that has changed", self.tell("flaw comparing").stdout)


if __name__ == "__main__":
    unittest.main()
