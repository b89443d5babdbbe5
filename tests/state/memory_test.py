"""Commits in memory come back whole after a loss, or all processes are told that they are gone."""

import unittest

from jobs import StateTest


class OneLossAtATime(StateTest):
    def faults(self, unit):
        return [self.fault(step, unit) for step in ["commit", "update", "commit", "commit"]]

    def test_no_loss(self):
        for processes, nodes in [(1, 1), (7, 3)]:
            self.assert_right(self.run_job(processes, nodes, 2), 2, processes)

    def test_processes_of_one_node_down_to_the_last(self):
        self.assert_right(self.run_job(5, 1, 9, self.faults("rank")), 9, size=1)

    def test_processes_of_uneven_nodes(self):
        self.assert_right(self.run_job(8, 3, 9, self.faults("rank")), 9, size=4)

    def test_whole_nodes(self):
        self.assert_right(self.run_job(12, 6, 9, self.faults("node")), 9, size=4)

    def test_replacements_get_their_share(self):
        record = self.run_job(6, 3, 9, self.faults("node"), launcher_flags=["--restart"])
        self.assert_right(record, 9, size=6)
        self.assertGreaterEqual(record.of("ended")[0].generation, 4)
        self.assertEqual(len(record.struck_generations), 4, record.result)

    def test_a_commit_takes_the_memory_of_its_copies_and_frees_the_last(self):
        def held(copies):
            record = self.run_job(6, 3, 3, flags=["--copies", copies])
            return sum(int(line.text) for line in record.of("ended"))

        alone = held(0)
        # 100,003 sums, 87,300 elements of lists, and at most 50,000 counts with their keys.
        self.assertLess(alone, 8 * 100_003 + 8 * 87_300 + 16 * 50_000 + 10_000)
        # Which keys share a section, and so its size, depends on each table's own hash.
        for copies in [1, 2, 3]:
            self.assertAlmostEqual(held(copies) / alone, copies + 1, delta=0.01)


class LossesInARestore(StateTest):
    def test_two_copies_outlive_a_second_node(self):
        faults = [self.fault(step, "node") for step in ["commit", "restore", "update", "restore"]]
        self.assert_right(self.run_job(14, 7, 6, faults, ["--copies", 2]), 6, size=6)

    def test_two_copies_outlive_two_nodes_at_once(self):
        faults = [self.fault("commit", "node", count=2) for _ in range(2)]
        self.assert_right(self.run_job(14, 7, 5, faults, ["--copies", 2]), 5, size=6)

    def test_the_first_restore_of_a_job(self):
        self.assert_right(self.run_job(6, 3, 2, [self.fault("restore", "node")]), 2, size=4)

    def test_one_copy_outlives_the_rest_of_the_same_node(self):
        faults = ["commit 1.5 rank 0", self.fault("restore", "rank", count=0) + "0"]
        self.assert_right(self.run_job(6, 3, 3, faults), 3, size=4)


class TooManyLosses(StateTest):
    def test_two_nodes_of_one_group_with_one_copy(self):
        record = self.run_job(10, 5, 3, ["update 1.5 node 1 3"], ["--copies", 1])
        self.assert_all_fail(record, 6, "the committed state is gone: .* with 1 phase")
        self.assertEqual({line.generation for line in record.of("restored")}, {0})

    def test_replacements_are_told_too(self):
        record = self.run_job(4, 2, 3, ["update 1.5 rank 0"], ["--copies", 0], ["--restart"])
        self.assert_all_fail(record, 4, "the committed state is gone")

    def test_nothing_is_gone_before_the_first_commit(self):
        record = self.run_job(10, 5, 2, ["update 0.5 node 1 3"], ["--copies", 1])
        self.assert_right(record, 2, size=6)


class Misuse(StateTest):
    def test_values_that_differ_between_processes(self):
        self.assert_all_fail(self.run_job(4, 2, 1, flags=["--plant", "unequal"]), 4, "equal values")

    def test_a_container_that_cannot_be_saved_and_is_not_scratch(self):
        self.assert_all_fail(self.run_job(3, 1, 1, flags=["--plant", "unsavable"]), 3, "only plain")

    def test_a_container_made_after_the_restore_is_not_left_out_in_silence(self):
        self.assert_all_fail(self.run_job(3, 1, 1, flags=["--plant", "late"]), 3, "since the restore")

    def test_a_state_made_in_an_open_phase_does_not_hang(self):
        self.assert_right(self.run_job(3, 1, 1, flags=["--plant", "open-phase"]), 1, size=3)


class PlantedErrors(StateTest):
    def breaches_with(self, plant):
        return self.run_job(4, 2, 3, ["update 1.5 rank 1"], ["--plant", plant]).breaches()

    def test_an_update_too_many_is_found(self):
        self.assertEqual(self.breaches_with("repeat"), {"wrong sums"})

    def test_starting_afresh_is_found(self):
        self.assertEqual(self.breaches_with("forget"), {"a confirmed commit was lost"})


if __name__ == "__main__":
    unittest.main()
