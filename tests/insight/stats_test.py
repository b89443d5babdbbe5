"""The statistics add up, and the report says what it shows."""

import json
import re
import time
import unittest
from xml.etree import ElementTree

from harness import values
from programs import is_alive, program, wait_until
from subjects import SUBJECT, SubjectTest, merged, relay

ITEM_BYTES = 256


class Statistics(SubjectTest):
    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats.json"

    def start_recorded_job(self, size, nodes, *flags):
        job = self.start_job(size, nodes, "--stats", self.path, *flags)
        self.wait_for_traffic(job)
        return job

    def finish(self, job):
        self.tell("close")
        job.finish()
        return merged(self.path)

    def report(self):
        """The page's text. It must be well formed, and need nothing from elsewhere."""
        answer = relay("report", self.path)
        self.assertEqual(answer.returncode, 0, answer.stderr)
        page = self.path.with_suffix(".html").read_text()
        self.assertNotRegex(page, r"<script|src=|href=|url\(|\bnan\b|\binf\b")
        return " ".join(ElementTree.fromstring(page).find("body").itertext())

    def test_counts_are_exactly_the_programs_own(self):
        self.tell("hot")
        job = self.start_recorded_job(6, 3)
        stats = self.finish(job)
        ends = job.events("finished", 6)
        self.assertEqual((stats["missing"], stats["failures"], job.errors), ([], [], ""))
        self.assertEqual(values(stats["processes"], "pushed"), values(ends, "pushed"))
        self.assertEqual(values(stats["processes"], "delivered"), values(ends, "pulled"))
        self.assertEqual(sum(values(stats["timeline"], "delivered")), sum(values(ends, "pulled")))
        for node in (1, 2):
            # Rank 1 is on node 0, which gets 3/4 + 1/12 of each other node's items.
            pushed = sum(values(ends[2 * node:2 * node + 2], "pushed"))
            share = stats["traffic"]["bytes"][node][0] / ITEM_BYTES / pushed
            self.assertAlmostEqual(share, 5 / 6, delta=0.05)
        self.assertRegex(self.report(), r"Rank 1 \(on .*\) is hot")
        self.assertIn("Counted before packing", self.report())

    def test_a_streams_lines_are_short_and_may_be_mixed_but_not_altered(self):
        job = self.start_job(2, 1, "--stats", "/dev/stderr")
        # Long enough for about a hundred slices.
        time.sleep(1.5)
        self.tell("close")
        job.finish()
        pushed = values(job.events("finished", 2), "pushed")
        lines = job.errors.splitlines(keepends=True)
        self.assertGreater(len(job.errors), 2 * 1024)
        self.assertLessEqual(max(map(len, lines)), 1000)
        self.path.write_text("".join(f"0: {line}" for line in lines[::2] + lines[1::2]))
        self.assertEqual(values(merged(self.path)["processes"], "pushed"), pushed)
        # Two lines that were joined at the wrong place can still be JSON.
        self.path.write_text(re.sub(r"(\],\[\d+)", r"\g<1>7", job.errors))
        self.assertEqual(merged(self.path)["missing"], [0, 1])
        self.assertIn("is damaged", relay("report", self.path).stderr)

    def test_a_pause_is_a_stall_with_its_rank(self):
        job = self.start_recorded_job(4, 2, "--memory", "1M")
        self.pause(2)
        self.status_when(job.pid, lambda status: status["state"] == "stalled")
        time.sleep(1)
        self.resume(2)
        longest = self.finish(job)["absences"][0]
        self.assertEqual(longest["rank"], 2)
        self.assertGreater(longest["seconds"], 1)
        self.assertRegex(self.report(), r"Stalled for .* with rank 2 paused")

    def test_a_stall_is_not_broken_up_by_the_programs_own_uneven_pace(self):
        job = self.start_recorded_job(4, 2, "--memory", "1M")
        self.pause(2)
        self.status_when(job.pid, lambda status: status["state"] == "stalled")
        self.tell("fitful")
        time.sleep(3)
        self.rescind("fitful")
        self.resume(2)
        self.finish(job)
        lengths = re.findall(r"Stalled for ([\d.]+) s from [^,]*, with rank 2 paused", self.report())
        self.assertGreater(max(map(float, lengths), default=0), 2.5)

    def test_containers_without_traffic_do_not_turn_work_into_waiting(self):
        job = self.start("-n", 1, "--stats", self.path, program("insight-busy-subject"))
        [process] = self.finish(job)["processes"]
        self.assertGreater(process["working_s"], process["waiting_s"] + process["blocked_s"])

    def test_is_written_after_the_loss_of_rank_0(self):
        job = self.start_recorded_job(6, 3)
        self.kill(self.members[:1])
        stats = self.finish(job)
        self.assertEqual(stats["missing"], [0])
        self.assertEqual(values(stats["processes"], "unfinished"), [False] + [True] * 5)
        self.assertEqual(values(stats["failures"], "lost"), [[0]])
        self.assertRegex(self.report(), r"lost rank 0[^$]*No figures from rank 0")

    def test_covers_a_regroup_and_a_replacement(self):
        self.tell("regroup")
        job = self.start_recorded_job(4, 2, "--restart")
        self.kill(self.members[2:3])
        self.status_when(job.pid, lambda status: status["generation"] == 1)
        stats = self.finish(job)
        self.assertEqual((stats["missing"], stats["generation"]), ([2], 1))
        self.assertEqual(values(stats["processes"], "rank"), [0, 1, 2, 3, 2])
        self.assertEqual(values(stats["processes"], "reported"), [True, True, False, True, True])
        self.assertIn("1 regroup", self.report())

    def test_a_process_leaves_with_its_figures_while_all_others_are_paused(self):
        self.tell(*(f"linger-{rank}" for rank in range(4)))
        job = self.start_recorded_job(4, 2)
        self.tell("close")
        ends = job.events("finished", 4)
        self.pause(0, 1, 3)
        self.rescind("linger-2")
        wait_until(lambda: not is_alive(self.members[2]["pid"]), "it has left")
        self.assertEqual(merged(self.path)["missing"], [0, 1, 3])
        self.resume(0, 1, 3)
        for rank in (0, 1, 3):
            self.rescind(f"linger-{rank}")
        stats = self.finish(job)
        self.assertEqual((stats["missing"], stats["failures"], job.errors), ([], [], ""))
        self.assertEqual(values(stats["processes"], "pushed"), values(ends, "pushed"))
        self.assertEqual(sum(values(stats["timeline"], "delivered")), sum(values(ends, "pulled")))

    def test_a_folder_that_cannot_be_made_is_a_warning_and_no_failure(self):
        job = self.start_job(2, 1, RELAY_STATS=str(self.folder / "absent" / "stats.json"))
        job.wait_for_error("no statistics yet from rank 0")
        self.tell("close")
        self.assertEqual(job.finish(), 0)
        self.assertRegex(job.errors, "no statistics from rank 0 .*No such file or directory")

    def test_its_parent_may_be_made_while_the_job_runs(self):
        self.path = self.folder / "later" / "stats"
        job = self.start_recorded_job(2, 1)
        self.path.parent.mkdir()
        self.assertEqual(self.finish(job)["missing"], [])

    def test_the_report_replaces_only_a_report(self):
        self.finish(self.start_recorded_job(2, 1))
        self.assertEqual(self.report(), self.report())
        page = self.path.with_suffix(".html")
        page.write_text("<!DOCTYPE html>mine")
        self.assertEqual(relay("report", self.path).returncode, 1)
        self.assertEqual(page.read_text(), "<!DOCTYPE html>mine")

    def test_the_log_says_more_when_asked(self):
        self.tell("close")
        job = self.start("-n", 2, "--stats", self.path, SUBJECT, self.folder, RELAY_LOG="info")
        self.assertEqual(self.finish(job)["traffic"]["between"], "ranks")
        self.assertRegex(job.errors, r"generation 0 has formed[^$]*wrote its statistics")

    def test_the_report_escapes_text_and_refuses_other_files(self):
        stats = self.finish(self.start_recorded_job(2, 2))
        self.path = self.folder / "merged.json"
        self.path.write_text(json.dumps(stats | {"program": "<script>&"}))
        self.assertIn("<script>&", self.report())
        for other in ("", "[]", json.dumps(stats | {"slice_s": 0})):
            self.path.write_text(other)
            answer = relay("report", self.path)
            self.assertEqual(answer.returncode, 1)
            self.assertIn("is not a file that `relay run --stats`", answer.stderr)


if __name__ == "__main__":
    unittest.main()
