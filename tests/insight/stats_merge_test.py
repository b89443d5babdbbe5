"""`relay report` merges lines that are made up here, for jobs too large or too unlucky to run."""

import json
import unittest

from harness import values
from programs import temporary_folder
from subjects import merged, relay

SLICE_US = 1 << 14


def line(rank, size, node, generation=0, **figures):
    """A process's first line, or with any figures its last."""
    record = {"relay_stats": 2, "run": "r", "program": "p", "launch_size": size,
              "process": generation * size + rank, "rank": rank, "generation": generation,
              "node": node, "host": f"host{node}", "joined_us": SLICE_US}
    if figures:
        record |= {"last_generation": generation, "finished": True, "start_us": SLICE_US,
                   "slice_us": SLICE_US, "newcomers": [], "failures": [], "absences": [],
                   "flows": [], "slices": [[2, 1, 0, 0, 0, 0, 0]]} | figures
    return json.dumps(record, separators=(",", ":")) + "\n"


class Merge(unittest.TestCase):
    def setUp(self):
        self.path = temporary_folder(self) / "log"

    def merge(self, *lines):
        self.path.write_text("".join(lines))
        return merged(self.path)

    def test_16000_processes_on_1000_nodes_add_up_in_a_bounded_matrix(self):
        size = 16000
        stats = self.merge(*(line(rank, size, rank // 16, flows=[[(rank + 64) % size, 10, 0]])
                             for rank in range(size) if rank != 777))
        self.assertEqual((stats["nodes"], stats["missing"]), (1000, [777]))
        self.assertEqual(values(stats["timeline"], "pushed"), [2 * (size - 1)])
        self.assertEqual((stats["traffic"]["width"], len(stats["traffic"]["bytes"])), (4, 250))
        self.assertEqual(stats["traffic"]["bytes"][0][:3], [0, 640, 0])

    def test_figures_count_once_however_often_and_in_whatever_order_they_come(self):
        last = line(0, 1, 5, flows=[[0, 10, 0]])
        stats = self.merge(last, line(0, 1, 5), last)
        self.assertEqual(values(stats["processes"], "pushed"), [2])
        self.assertEqual(stats["traffic"]["bytes"], [[10]])

    def test_a_replacement_whose_folder_is_not_here_is_missing(self):
        stats = self.merge(line(0, 2, 5, newcomers=[[99, 1, 1]]), line(1, 2, 6, flows=[]))
        self.assertEqual(values(stats["processes"], "host"), ["host5", "host6", None])
        self.assertEqual((stats["missing"], stats["generation"]), ([1], 1))

    def test_a_replacement_does_not_stand_for_the_process_that_it_replaced(self):
        stats = self.merge(line(0, 1, 5, generation=1, flows=[]))
        self.assertEqual(values(stats["processes"], "reported"), [False, True])

    def test_both_sides_of_a_cut_are_heard(self):
        def having_lost(*ranks):
            return [{"generation": 0, "at_us": ranks[0], "message": "cut", "lost": ranks}]

        stats = self.merge(line(0, 3, 0, failures=having_lost(2)),
                           line(1, 3, 0, failures=having_lost(2)),
                           line(2, 3, 1, failures=having_lost(0, 1)))
        self.assertEqual([(each["lost"], each["seen_by"]) for each in stats["failures"]],
                         [([0, 1], 1), ([2], 2)])

    def test_a_line_that_was_cut_short_or_is_wrong_costs_no_other(self):
        whole = line(0, 2, 0, flows=[])
        damaged = [whole[:cut] for cut in range(1, len(whole) - 1, 17)]
        damaged += [line(0, 2, 0, slice_us=0), line(0, 2, 0, slices=[[-1] * 7]),
                    line(0, 1 << 40, 0, flows=[])]
        for first in damaged:
            with self.subTest(first):
                self.assertEqual(self.merge(first, line(1, 2, 0, flows=[]))["missing"], [0])
        self.assertRegex(relay("report", self.path).stderr, "line 1 of .* is damaged")


if __name__ == "__main__":
    unittest.main()
