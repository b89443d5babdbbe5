"""Processes that disagree on item sizes or options are all told so, and the job fails.

The launcher's status only says that the job failed, so each process reports how its scenario went.
"""

import unittest

import programs


class Disagreement(unittest.TestCase):
    def check(self, scenario):
        client = ["sh", "-c", '"$@" && echo passed', "sh", programs.program("cluster-client")]
        for processes, nodes, hops in ((2, 1, "1"), (4, 2, "1"), (8, 4, "3")):
            with self.subTest(processes=processes, nodes=nodes, hops=hops):
                command = programs.launcher(processes, nodes) + client + [f"Misuse.{scenario}"]
                result = programs.run(command, {"RELAY_HOPS": hops})
                self.assertEqual(result.stdout.split(), ["passed"] * processes, result.stderr)
                self.assertEqual(result.returncode, 1)
                self.assertIn("the job failed", result.stderr)

    def test_item_sizes_at_begin(self):
        self.check("ItemSizesDifferAtBegin")

    def test_item_sizes_with_nothing_pushed(self):
        self.check("ItemSizesDifferWithNothingPushed")

    def test_item_types(self):
        self.check("ItemTypesDiffer")

    def test_hops(self):
        self.check("HopsDiffer")

    def test_buffer_sizes(self):
        self.check("BufferSizesDiffer")


if __name__ == "__main__":
    unittest.main()
