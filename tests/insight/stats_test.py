"""The statistics file is written however a job ends and adds up, and the report says what it shows."""

import json
import os
import re
import time
import unittest
from xml.etree import ElementTree

from harness import values
from programs import clean_environment, is_alive, program, run, skip_case, wait_until
from subjects import SUBJECT, SubjectTest, relay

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
        return json.loads(self.path.read_text())

    def report(self):
        """The page's text. It must be well formed, and need nothing from elsewhere."""
        answer = relay("report", self.path)
        self.assertEqual(answer.returncode, 0, answer.stderr)
        page = self.path.with_suffix(".html").read_text()
        self.assertNotRegex(page, r"<script|src=|href=|url\(|\bnan\b|\binf\b")
        return " ".join(ElementTree.fromstring(page).find("body").itertext())

    def missing(self, stats):
        return [row["rank"] for row in stats["processes"] if not row["reported"]]

    def test_counts_are_exactly_the_programs_own(self):
        self.tell("hot")
        job = self.start_recorded_job(6, 3)
        stats = self.finish(job)
        ends = job.events("finished", 6)
        self.assertEqual((stats["outcome"], job.errors), ("done", ""))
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
        self.assertEqual((stats["outcome"], self.missing(stats)), ("failed", [0]))
        self.assertEqual(values(stats["failures"], "lost"), [[0]])
        self.assertRegex(self.report(), r"lost rank 0[^$]*No figures from rank 0")

    def test_covers_a_regroup_and_a_replacement(self):
        self.tell("regroup")
        job = self.start_recorded_job(4, 2, "--restart")
        self.kill(self.members[2:3])
        self.status_when(job.pid, lambda status: status["generation"] == 1)
        stats = self.finish(job)
        self.assertEqual((stats["outcome"], stats["generation"]), ("done", 1))
        self.assertEqual(values(stats["processes"], "rank"), [0, 1, 2, 3, 2])
        self.assertEqual(values(stats["processes"], "reported"), [True, True, False, True, True])
        self.assertIn("recovered", self.report())

    def test_does_not_wait_for_those_who_leave_later(self):
        self.tell("linger-2", "linger-3")
        job = self.start_recorded_job(4, 2)
        self.tell("close")
        wait_until(self.path.exists, "the file is written")
        written = self.path.stat()
        self.rescind("linger-2")
        self.rescind("linger-3")
        self.assertEqual(self.missing(self.finish(job)), [])
        self.assertEqual(self.path.stat().st_ino, written.st_ino)

    def test_keeps_the_accounts_of_those_who_leave_earlier(self):
        self.tell("linger-0")
        job = self.start_recorded_job(4, 2)
        self.tell("close")
        wait_until(lambda: not any(map(is_alive, values(self.members[1:], "pid"))), "they leave")
        self.rescind("linger-0")
        self.assertEqual(self.missing(self.finish(job)), [])

    def test_a_paused_writer_is_passed_over_and_spoils_nothing_later(self):
        self.tell("linger")
        job = self.start_recorded_job(4, 2)
        self.tell("close")
        ends = job.events("finished", 4)
        self.pause(0)
        self.rescind("linger")
        wait_until(lambda: not any(map(is_alive, values(self.members[1:], "pid"))), "they leave")
        self.assertEqual(self.missing(json.loads(self.path.read_text())), [0])
        self.resume(0)
        stats = self.finish(job)
        self.assertEqual((stats["outcome"], self.missing(stats)), ("done", []))
        self.assertEqual(values(stats["processes"], "pushed"), values(ends, "pushed"))
        self.assertEqual(sum(values(stats["timeline"], "delivered")), sum(values(ends, "pulled")))

    def start_lingering_job(self, size):
        """Its epoch is over, and each rank stays until its order to linger is rescinded."""
        self.tell(*(f"linger-{rank}" for rank in range(size)), "close")
        job = self.start("-n", size, "--stats", self.path, SUBJECT, self.folder)
        events = [json.loads(line) for line in job.lines(2 * size)]
        self.members = sorted((event for event in events if event["event"] == "joined"),
                              key=lambda event: event["rank"])
        return job

    def seconds_to_leave(self, rank):
        began = time.monotonic()
        self.rescind(f"linger-{rank}")
        wait_until(lambda: not is_alive(self.members[rank]["pid"]), "it has left")
        return time.monotonic() - began

    def test_a_leaver_is_named_while_it_waits_for_a_paused_ranks_figures(self):
        job = self.start_lingering_job(3)
        self.pause(2)
        self.tell("again-1")
        self.rescind("linger-1")
        self.rescind("linger-0")
        job.events("again", 1)
        self.assertFalse(self.path.exists(), "the news came only after the statistics")

    def test_a_paused_writer_is_waited_for_once(self):
        self.start_lingering_job(2)
        self.pause(0)
        self.assertLess(self.seconds_to_leave(1), 9.5)
        self.assertEqual(self.missing(json.loads(self.path.read_text())), [0])

    def test_many_paused_writers_do_not_cost_the_file(self):
        self.start_lingering_job(7)
        self.pause(*range(6))
        self.assertLess(self.seconds_to_leave(6), 25)
        self.assertEqual(self.missing(json.loads(self.path.read_text())), list(range(6)))

    def test_a_file_that_cannot_be_written_is_a_warning_and_no_failure(self):
        job = self.start_job(2, 1, RELAY_STATS=str(self.folder / "absent" / "stats.json"))
        job.wait_for_error("won't be able to write the statistics")
        self.tell("close")
        self.assertEqual(job.finish(), 0)
        self.assertIn("No such file or directory", job.errors)

    def test_it_replaces_only_statistics(self):
        self.tell("close")
        link = self.folder / "link"
        link.symlink_to(self.path)
        for name in (self.path, link):
            with self.subTest(name.name):
                self.path.write_text('{"format": "of a result"}')
                job = self.start("-n", 2, "--stats", name, SUBJECT, self.folder)
                self.assertEqual(job.finish(), 0)
                self.assertEqual(self.path.read_text(), '{"format": "of a result"}')
                self.assertIn("holds something else", job.errors)
                self.path.write_text(json.dumps({"format": 1, "job": "older"}, indent=2))
                stats = self.finish(self.start("-n", 2, "--stats", name, SUBJECT, self.folder))
                self.assertEqual(len(stats["processes"]), 2)

    def test_the_report_replaces_only_a_report(self):
        self.finish(self.start_recorded_job(2, 1))
        self.assertEqual(self.report(), self.report())
        page = self.path.with_suffix(".html")
        page.write_text("<!DOCTYPE html>mine")
        self.assertEqual(relay("report", self.path).returncode, 1)
        self.assertEqual(page.read_text(), "<!DOCTYPE html>mine")

    def test_it_keeps_the_mode_of_the_file_that_it_replaces(self):
        for mode in (0o600, 0o660):
            self.path.touch()
            self.path.chmod(mode)
            self.finish(self.start_job(2, 1, "--stats", self.path))
            self.assertEqual(self.path.stat().st_mode & 0o777, mode)
            self.rescind("close")

    def test_it_is_added_to_a_file_that_takes_the_standard_output(self):
        self.tell("close")
        self.path.write_text("earlier\n")
        with self.path.open("a") as log:
            run([SUBJECT, self.folder], stdout=log, env=clean_environment(RELAY_STATS="/dev/stdout"))
        self.assertRegex(self.path.read_text(), r'(?s)^earlier\n.*"processes"')

    def test_a_pipe_that_nobody_reads_kills_nobody(self):
        self.tell("close")
        reader, pipe = os.pipe()
        self.addCleanup(os.close, pipe)
        os.close(reader)
        result = run([SUBJECT, self.folder], stderr=pipe,
                     env=clean_environment(RELAY_STATS="/dev/stderr"))
        self.assertEqual(result.returncode, 0)

    def test_a_limit_on_the_size_of_files_kills_nobody(self):
        self.tell("close")
        self.path.write_text("." * (64 << 20))
        result = run(["bash", "-c", 'ulimit -f 65536; exec "$@" 3>>"$0"', self.path, SUBJECT,
                      self.folder], env=clean_environment(RELAY_STATS="/dev/fd/3"))
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn("File too large", result.stderr)

    def test_it_harms_no_log_on_any_descriptor(self):
        self.tell("close")
        for script in ('exec 3>"$0"; echo earlier >&3; RELAY_STATS=/dev/fd/3 "$@"; echo later >&3',
                       'exec >"$0"; echo earlier; RELAY_STATS=/dev/stdout "$@"; echo later',
                       'exec 7>>"$0"; echo earlier >&7; (RELAY_STATS=/proc/$$/fd/7 exec "$@" 7>&-); '
                       'echo later >&7'):
            with self.subTest(script):
                self.path.write_text("")
                run(["sh", "-c", script, self.path, SUBJECT, self.folder])
                self.assertRegex(self.path.read_text(),
                                 r'(?s)^earlier\n.*\{"format": 1.*"processes".*\nlater\n$')

    def test_the_report_is_of_the_last_edition_in_a_stream(self):
        stats = self.finish(self.start_recorded_job(2, 1))
        self.path.write_text("".join(json.dumps(stats | {"program": name}) + "\n"
                                     for name in ("first-writer", "last-writer")))
        self.assertIn("last-writer", self.report())

    def test_unless_an_earlier_one_of_that_job_tells_more(self):
        stats = self.finish(self.start_recorded_job(2, 1))
        editions = (("older", [9, 9], "older-job"), ("job", [3, 1], "final-writer"),
                    ("job", [0, 2], "stale-writer"))
        self.path.write_text("".join(
            json.dumps(stats | {"job": job, "edition": edition, "program": name}) + "\n"
            for job, edition, name in editions))
        self.assertIn("final-writer", self.report())

    def test_a_planted_file_passes_on_neither_its_owner_nor_its_mode(self):
        self.addCleanup(os.umask, os.umask(0o077))
        self.folder.chmod(0o1777)
        self.path.touch()
        self.path.chmod(0o666)
        try:
            os.chown(self.path, 1234, 1234)
        except OSError:
            skip_case(self, "files can't be given away here")
        self.finish(self.start_job(2, 1, "--stats", self.path))
        status = self.path.stat()
        self.assertEqual((status.st_uid, status.st_mode & 0o777), (os.geteuid(), 0o600))

    def test_the_log_says_more_when_asked(self):
        self.tell("close")
        job = self.start("-n", 2, "--stats", self.path, SUBJECT, self.folder, RELAY_LOG="info")
        self.assertEqual(self.finish(job)["traffic"]["between"], "ranks")
        self.assertRegex(job.errors, r"generation 0 has formed[^$]*wrote the statistics")

    def test_the_report_escapes_text_and_refuses_other_files(self):
        stats = self.finish(self.start_recorded_job(2, 2))
        self.path.write_text(json.dumps(stats | {"program": "<script>&"}))
        self.assertIn("<script>&", self.report())
        for other in ("", "[]", json.dumps(stats | {"slice_s": 0})):
            self.path.write_text(other)
            answer = relay("report", self.path)
            self.assertEqual(answer.returncode, 1)
            self.assertIn("is not a file that `relay run --stats`", answer.stderr)


if __name__ == "__main__":
    unittest.main()
