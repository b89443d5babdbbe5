"""Hosts are drained, evicted and added while relay-kmer runs, and its output stays the same."""

import gzip
import json
import os
import shutil
import signal
import sys
import unittest
from pathlib import Path

from programs import clean_environment, finish, launcher, new_job, program, run, started, wait_until
from reads import REAL_READS

# Its harness has the same name as the one in this folder.
sys.path.insert(0, str(Path(__file__).resolve().parent / "../launcher"))
from gated import EACH, GatedTest  # noqa: E402
from harness import RELAY, SECRET  # noqa: E402

KMER = program("relay-kmer")
COUNT = ["count", REAL_READS, "--histo"]
UNITIGS = ["unitigs", "--min-count", 3, "--clean", REAL_READS, "-o"]


class Hosts(GatedTest):
    def start_kmer(self, arguments, step, ending=".histo", prints=False, first_hosts_flags=()):
        """Returns once a process of the second of three hosts is held in that step."""
        self.expected, self.output = self.folder / f"expected{ending}", self.folder / f"out{ending}"
        result = run([*launcher(2), KMER, *arguments, self.expected])
        self.assertEqual(result.returncode, 0, result.stderr)
        self.command = ["env", f"LD_PRELOAD={os.environ['KMER_FAULTS_LIBRARY']}",
                        "KMER_FAULTS=hold-at-drill", f"KMER_NOTES={self.folder}",
                        KMER, *arguments, "-" if prints else self.output, "--kill", f"3@{step}"]
        self.count = 3
        for host in range(self.count):
            self.launch(host, *(() if host else first_hosts_flags))
        wait_until((self.folder / "held").exists, "a process is held")

    def assert_right_after(self, processes, failing=()):
        (self.folder / "released").touch()
        codes = self.finish()
        self.assertEqual({host for host, code in codes.items() if code}, set(failing), self.log)
        self.assertIn(f" {processes} processes on ", self.log)
        self.assertEqual(self.output.read_text(), self.expected.read_text())

    def give_notice(self, hosts):
        self.send(signal.SIGTERM, hosts)
        for host in hosts:
            self.hosts[host].wait_for_error("has notice")
        self.await_failure(through=1)

    def test_the_lead_s_host_leaves_while_reading(self):
        self.start_kmer(COUNT, "reading")
        self.give_notice([0])
        self.assert_right_after(4)

    def test_the_host_that_was_to_print_does_not_leave_with_code_0(self):
        self.start_kmer(COUNT, "reading", prints=True)
        self.give_notice([0, 2])
        (self.folder / "released").touch()
        self.assertEqual(self.finish(), {0: os.EX_TEMPFAIL, 1: 0, 2: 0}, self.log)
        self.assertIn("standard output may lack the result", self.hosts[0].errors)
        self.assertEqual(self.said, [(1, line) for line in self.expected.read_text().splitlines()])

    def test_nor_does_it_end_with_code_0_if_only_its_spares_are_left(self):
        self.start_kmer(COUNT, "reading", prints=True, first_hosts_flags=["--spares", 1])
        self.hosts[0].wait_for_error("waits for a regroup")
        self.kill([{"pid": pid} for pid in self.hosts[0].children()[:EACH]])
        (self.folder / "released").touch()
        self.assertEqual(self.finish(), {0: os.EX_TEMPFAIL, 1: 0, 2: 0}, self.log)

    def test_most_hosts_leave_a_resumable_count(self):
        reads = self.folder / "reads.fq"
        reads.write_bytes(gzip.decompress(Path(REAL_READS).read_bytes()))
        self.start_kmer(["count", "--updates", "--resume", reads, "--histo"], "counting")
        self.give_notice([0, 2])
        self.assert_right_after(2)
        self.assertRegex(self.log, r"resumed +with ([0-9,]+) counters(?s:.*) \1 distinct")

    def test_a_host_leaves_while_the_graph_is_written(self):
        self.start_kmer(UNITIGS, "writing", ".gfa")
        self.give_notice([0])
        self.assert_right_after(4)

    def test_the_lead_s_host_is_evicted(self):
        self.start_kmer(COUNT, "counting")
        result = self.give_order("evict", [0], through=2, force=True)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.await_failure(through=1)
        self.assert_right_after(4, failing=[0])
        self.assertIn("from before the loss", self.log)

    def test_a_new_host_takes_the_place_of_one_that_leaves(self):
        self.start_kmer(COUNT, "counting")
        status = run([RELAY, "status", "--pid", self.hosts[1].pid, "--json", "--interval", 0.1,
                      "--wait", 30])
        variables = {"RELAY_SECRET": SECRET, "RELAY_JOB_NAME": "job", "RELAY_LOG": "info"}
        self.follow(3, self.start("-n", EACH, "--nodes", self.count, "--node-rank", 3, "--join",
                                  json.loads(status.stdout)["join_at"][-1], *self.command,
                                  **new_job() | variables))
        wait_until(lambda: self.hosts[3].errors.count("waits for a regroup") == EACH,
                   "its processes have applied")
        self.give_notice([2])
        self.assert_right_after(6)
        self.assertIn("from before the loss", self.log)


class LastCopies(GatedTest):
    def setUp(self):
        super().setUp()
        result = run([*launcher(2), KMER, *COUNT, self.folder / "expected"])
        self.assertEqual(result.returncode, 0, result.stderr)
        self.count = 3
        for host in range(self.count):
            (self.folder / f"disk{host}").mkdir()
        self.command = ["sh", "-c", f'cd {self.folder}/disk$RELAY_NODE_RANK && exec "$@"', "sh"]

    def start_kmer(self, holders, fault="hold-at-drill"):
        """Of three hosts only those have the reads. Returns once a process of the first is held."""
        for host in holders:
            shutil.copy(REAL_READS, self.folder / f"disk{host}/reads.gz")
        self.command += ["env", f"LD_PRELOAD={os.environ['KMER_FAULTS_LIBRARY']}",
                         f"KMER_FAULTS={fault}", f"KMER_NOTES={self.folder}", KMER, "count",
                         "reads.gz", "--histo", self.folder / "out", "--kill", "1@reading"]
        for host in range(self.count):
            self.launch(host)
        wait_until((self.folder / "held").exists, "a process is held")

    def drain(self, hosts):
        """The job ends rightly, whether that comes before the drain is called off or after it."""
        with started(self.order_command("drain", hosts, 0), env=clean_environment()) as order:
            for host in hosts:
                self.hosts[host].wait_for_error("has notice")
            self.await_failure()
            (self.folder / "released").touch()
            self.assertEqual(self.finish(), {0: 0, 1: 0, 2: 0}, self.log)
            finish(order)
        self.assertEqual((self.folder / "out").read_text(), (self.folder / "expected").read_text())

    def test_the_only_host_with_an_input_stays(self):
        self.start_kmer([2])
        self.drain([2])
        self.assertIn(" 6 processes on ", self.log)

    def test_a_drain_of_the_host_that_reads_a_pipe_is_called_off(self):
        os.mkfifo(self.folder / "disk0/pipe")
        self.command += [KMER, "count", "pipe", "--histo", self.folder / "out"]
        for host in range(self.count):
            self.launch(host)
        with open(self.folder / "disk0/pipe", "wb") as pipe:
            result = self.give_order("drain", [0], through=1)
            self.assertNotEqual(result.returncode, 0)
            self.assertIn("no host that stays is known to have pipe", result.stderr)
            pipe.write(Path(REAL_READS).read_bytes())
        self.assertEqual(self.finish(), {0: 0, 1: 0, 2: 0}, self.log)
        self.assertEqual((self.folder / "out").read_text(), (self.folder / "expected").read_text())

    def test_another_host_may_go_while_a_pipe_is_read(self):
        os.mkfifo(self.folder / "disk0/pipe")
        self.command += [KMER, "count", "pipe", REAL_READS, "--histo", self.folder / "out"]
        for host in range(self.count):
            self.launch(host)
        with open(self.folder / "disk0/pipe", "wb"):
            result = self.give_order("drain", [2])
            self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(self.finish(), {0: 0, 1: 0, 2: 0}, self.log)
        self.assertEqual((self.folder / "out").read_text(), (self.folder / "expected").read_text())

    def come_back_before_the_digests(self, holders, is_changed):
        """Host 2 does, while the first copies a pipe. A changed file keeps its size and ends."""
        text = gzip.decompress(Path(REAL_READS).read_bytes())
        for host in holders:
            (self.folder / f"disk{host}/reads").write_bytes(text)
        os.mkfifo(self.folder / "disk0/pipe")
        self.command += [KMER, "count", "pipe", "reads", "--histo", self.folder / "out"]
        for host in range(self.count):
            self.launch(host, RELAY_REPLACEMENT_WAIT_S="100")
        with open(self.folder / "disk0/pipe", "wb"):
            self.crash([2])
            if is_changed:
                middle = text[9999:-9999].replace(b"ACGT", b"AAAA")
                (self.folder / "disk2/reads").write_bytes(text[:9999] + middle + text[-9999:])
            self.launch(2, RELAY_REPLACEMENT_WAIT_S="100")
        return self.finish()

    def assert_all_six_count_rightly(self, codes):
        self.assertEqual(codes, {0: 0, 1: 0, 2: 0}, self.log)
        self.assertIn(" 6 processes on ", self.log)
        self.assertEqual((self.folder / "out").read_text(), (self.folder / "expected").read_text())

    def test_the_only_holder_is_not_believed_if_it_comes_back_early_with_another_file(self):
        self.assertNotIn(0, self.come_back_before_the_digests([2], True).values(), self.log)
        self.assertIn("no process that is left can read reads", self.log)
        self.assertFalse((self.folder / "out").exists())

    def test_but_it_is_with_the_very_same(self):
        self.assert_all_six_count_rightly(self.come_back_before_the_digests([2], False))

    def test_and_beside_good_copies_the_other_file_does_no_harm(self):
        self.assert_all_six_count_rightly(self.come_back_before_the_digests([0, 1, 2], True))

    def test_a_host_stays_that_has_yet_to_look_for_its_inputs(self):
        self.start_kmer([2], "hold-at-start hold-at-drill")
        self.drain([2])
        self.assertIn(" 6 processes on ", self.log)

    def test_two_hosts_do_not_take_both_copies(self):
        self.start_kmer([1, 2])
        self.drain([1, 2])

    def test_one_of_two_may_go_and_its_processes_exit_with_0(self):
        self.command += ["sh", "-c", '"$@"; echo code $?', "sh"]
        self.start_kmer([1, 2])
        self.drain([1])
        self.assertIn(" 4 processes on ", self.log)
        self.assertEqual(self.numbers_after("code"), [(0,)] * 6)


if __name__ == "__main__":
    unittest.main()
