"""When processes die, the survivors give the identical result, and output is whole or absent."""

import collections
import contextlib
import gzip
import os
import pathlib
import random
import re
import signal
import time
import unittest

from harness import KMER, KmerTest
from programs import TIMEOUT_S, finish, launcher, temporary_folder
from reads import REAL_READS, fasta, random_bases, sequence_with_errors

COMPLEMENT = str.maketrans("ACGT", "TGCA")
UNITIGS = ["unitigs", "--min-count", 3, "--clean", REAL_READS, "-o", "out.gfa", "--histo", "histo"]


class RecoveryTest(KmerTest):
    def take_output(self):
        """Also checks that no temporary file is left."""
        self.assertEqual(self.files(), {"out.gfa", "histo"})
        output = self.read("out.gfa") + self.read("histo")
        for path in self.directory.iterdir():
            path.unlink()
        return output.splitlines()

    def setUp(self):
        super().setUp()
        self.kmer(*UNITIGS)
        self.expected = self.take_output()


class Drills(RecoveryTest):
    def test_a_death_in_every_step(self):
        for step in ("indexing", "reading", "counting", "compacting", "cleaning", "writing",
                     "publishing"):
            for rank in (0, 3):
                with self.subTest(step=step, rank=rank):
                    result = self.kmer(*UNITIGS, "--kill", f"{rank}@{step}", shape=(6, 3))
                    self.assertIn(f"lost rank {rank}", result.stderr)
                    self.assertIn("5 processes on 3 nodes, after 1 regroup", result.stderr)
                    self.assert_same(self.take_output(), self.expected)

    def test_one_death_after_another_down_to_one_process(self):
        result = self.kmer(*UNITIGS, "--kill", "0@reading", "--kill", "1@compacting",
                           "--kill", "3@writing", shape=(4, 2))
        self.assertIn("1 process on 1 node, after 3 regroups", result.stderr)
        self.assert_same(self.take_output(), self.expected)

    def test_a_death_while_nobody_reads_the_log(self):
        reader, log = os.pipe()
        os.close(reader)
        self.addCleanup(os.close, log)
        self.succeed([*launcher(4), KMER, *UNITIGS, "--kill", "3@reading"], stderr=log)
        self.assert_same(self.take_output(), self.expected)

    def test_a_replacement_takes_part(self):
        result = self.succeed([*launcher(4), "--restart", KMER, *UNITIGS, "--kill", "0@cleaning"])
        self.assertIn("4 processes on 1 node, after 1 regroup", result.stderr)
        self.assert_same(self.take_output(), self.expected)

    def test_a_dump_in_parts_has_every_kmer_once(self):
        count = ["count", "-k", 11, REAL_READS]
        self.kmer(*count, "--dump", "whole")
        for step in ("counting", "publishing"):
            self.kmer(*count, "--updates", "--dump", step, "--parts", "--kill", f"1@{step}")
            self.assert_same_lines(self.read_parts(step), self.read("whole"))

    def test_nothing_appears_if_all_die_while_writing(self):
        for flags in ((), ("--parts",)):
            result = self.attempt([*launcher(2), KMER, *UNITIGS, *flags, "--kill", "0@writing",
                                   "--kill", "1@writing"])
            self.assertNotEqual(result.returncode, 0)
            self.assertEqual(self.files(), set())


class Checkpoints(RecoveryTest):
    def test_a_loss_while_cleaning_does_not_count_again(self):
        result = self.kmer(*UNITIGS, "--kill", "0@cleaning", "--kill", "3@writing", shape=(6, 3))
        self.assertIn("without counting the reads again", result.stderr)
        self.assertRegex(result.stderr, "31-mers .* distinct")
        self.assert_same(self.take_output(), self.expected)

    def test_it_counts_again_if_too_many_copies_are_gone(self):
        result = self.kmer(*UNITIGS, "--kill", "1@cleaning", "--kill", "2@cleaning", shape=(5, 5))
        self.assertIn("3 processes on 3 nodes", result.stderr)
        self.assert_same(self.take_output(), self.expected)

    def test_a_new_job_goes_on_from_a_directory_but_only_with_the_same_recipe(self):
        saving = [*UNITIGS, "--checkpoint", temporary_folder(self)]
        self.attempt([*launcher(2), KMER, *saving, "--kill", "0@cleaning", "--kill", "1@cleaning"])
        self.assertEqual(self.files(), set())
        self.assert_one_error(self.attempt([*launcher(2), KMER, *saving, "-k", 25]), "another -k")
        self.assertIn("without counting the reads again", self.kmer(*saving, shape=(5, 2)).stderr)
        self.assert_same(self.take_output(), self.expected)

    def test_a_job_that_is_refused_does_not_take_the_directory(self):
        saved = temporary_folder(self)
        self.kmer(*UNITIGS, "--checkpoint", saved)
        before = set(saved.rglob("*"))
        other = self.attempt([*launcher(2), KMER, *UNITIGS, "--checkpoint", saved, "-k", 25])
        self.assert_one_error(other, "another -k")
        self.assertEqual(set(saved.rglob("*")), before)

    def test_the_launchers_resume_demands_that_there_is_a_graph(self):
        saving = [*UNITIGS, "--checkpoint", temporary_folder(self)]
        demanding = [*launcher(2), "--resume", KMER, *saving]
        self.assert_one_error(self.attempt(demanding), "resume from at least 1")
        self.assertEqual(self.files(), set())
        self.kmer(*saving)
        self.assertIn("without counting the reads again", self.succeed(demanding).stderr)
        self.assert_same(self.take_output(), self.expected)

    def test_a_resumable_count_leaves_the_launchers_directory_alone(self):
        self.write("in.fa", fasta(["AAAAA"]))
        count = [KMER, "count", "-q", "-k", 3, "in.fa", "--dump", "dump"]
        with_directory = [*launcher(2), "--checkpoint-dir", "saved"]
        refused = self.attempt([*with_directory, "--resume", *count, "--updates", "--resume"])
        self.assert_one_error(refused, "count commits only in memory")
        for command in (["--resume", *count], [*count, "--updates", "--resume"]):
            said = self.succeed([*with_directory, *command]).stderr
            self.assertEqual(said.count("count saves nothing in --checkpoint-dir"), 1, said)
        self.assertEqual(self.read("dump").split(), ["AAA", "3"])
        self.assertEqual(self.files(), {"in.fa", "dump"})

    def test_reads_that_differ_only_in_the_middle_are_other_reads(self):
        flags = ["-o", "out.gfa", "--min-count", 1, "--checkpoint", temporary_folder(self)]
        for name, middle in (("genome.fa", "A"), ("copy.fa", "A"), ("masked.fa", "N")):
            self.write(name, fasta(["N" * 10_000 + middle * 100 + "N" * 10_000]))
        self.kmer("unitigs", "genome.fa", *flags)
        self.assertIn("without counting", self.kmer("unitigs", "copy.fa", *flags).stderr)
        self.assert_one_error(self.attempt([*launcher(2), KMER, "unitigs", "masked.fa", *flags]),
                              "other reads")


class Resuming(KmerTest):
    """The reads make three different rounds on four processes, so a drill strikes inside one."""

    K = 21

    @classmethod
    def setUpClass(cls):
        rng = random.Random(7)
        genome = random_bases(rng, 3000)
        cls.text, cls.counts = b"", collections.Counter()
        for _ in range(10):
            reads, times = sequence_with_errors(rng, genome, 2, 150, 0.01), rng.randrange(1500, 1900)
            cls.text += fasta(reads).encode() * times
            for read in reads:
                for at in range(len(read) - cls.K + 1):
                    kmer = read[at:at + cls.K]
                    cls.counts[min(kmer, kmer[::-1].translate(COMPLEMENT))] += times

    def count(self, *flags, kills, processes=4, launcher_flags=(), files=()):
        """Checks every count, and returns how many items the last attempt went on from."""
        drills = [word for kill in kills for word in ("--kill", kill)]
        files = files or [self.write("reads.fa", self.text)]
        result = self.succeed(["env", "RELAY_COMMIT_INTERVAL_S=0", *launcher(processes, 2),
                               *launcher_flags, KMER, "count", "-k", self.K, *files, "--dump",
                               "dump", *flags, *drills])
        self.assertIn(f"after {len(kills)} regroup", result.stderr)
        self.assertIn(f"input    {self.text.count(b'>'):,} records", result.stderr)
        self.assert_same(sorted(tuple(line.split()) for line in self.read("dump").splitlines()),
                         sorted((kmer, str(count)) for kmer, count in self.counts.items()))
        resumed = re.search(r"resumed +with ([0-9,]+)", result.stderr)
        return int(resumed[1].replace(",", "")) if resumed else 0

    def test_a_loss_while_reading_keeps_some_rounds_and_one_while_counting_all(self):
        while_reading, while_counting = (self.count(kills=[f"1@{step}"])
                                         for step in ("reading", "counting"))
        self.assertTrue(while_counting / 5 < while_reading < while_counting * 0.6)

    def test_one_loss_after_another_with_and_without_replacements(self):
        for flags in ((), ("--restart",)):
            self.assertGreater(self.count(kills=["0@reading", "3@counting", "2@publishing"],
                                          launcher_flags=flags), 0)

    def test_a_newcomer_does_not_nap_between_its_empty_buckets(self):
        """It would on a shared core, for a quarter of a second each."""
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, sorted(cores)[-1:])
        seconds = []
        for flags in ((), ("--restart",)):
            began = time.monotonic()
            self.count(kills=["1@counting"], launcher_flags=flags)
            seconds.append(time.monotonic() - began)
        self.assertLess(seconds[1], 3 * seconds[0] + 15)

    def test_a_gzipped_file_beside_a_plain_one(self):
        middle = self.text.index(b">", len(self.text) * 9 // 10)
        files = [self.write("a.fa", self.text[:middle]),
                 self.write("b.fa.gz", gzip.compress(self.text[middle:], 1))]
        self.assertGreater(self.count(kills=["2@reading", "1@counting"], files=files), 0)

    def test_updates(self):
        flags = ("--updates", "--resume")
        self.assertGreater(self.count(*flags, kills=["0@reading"]), len(self.counts) / 5)
        self.assertEqual(self.count(*flags, kills=["1@reading", "2@counting"],
                                    launcher_flags=["--restart"]), len(self.counts))


class Outside(RecoveryTest):
    """Signals that come from outside, at moments that the program does not choose."""

    def wait_for_writer(self, job):
        """Returns the process that has opened the outputs, or None if the job has ended."""
        children = pathlib.Path(f"/proc/{job.pid}/task/{job.pid}/children")
        # Every process opens the folder itself as it checks the names, before the job has formed.
        inside = f"{self.directory.resolve()}/"
        while job.poll() is None:
            with contextlib.suppress(OSError):
                for pid in children.read_text().split():
                    for descriptor in pathlib.Path(f"/proc/{pid}/fd").iterdir():
                        if os.readlink(descriptor).startswith(inside):
                            return int(pid)
            time.sleep(0.001)
        return None

    def test_the_writer_is_killed_at_random_moments(self):
        """A second is more than the job needs on a fast machine, so some kills come too late."""
        rng = random.Random(5)
        regroups = 0
        for delay_s in [0] + [rng.random()**3 for _ in range(11)]:
            with self.started([*launcher(6, 2), KMER, *UNITIGS]) as job:
                writer = self.wait_for_writer(job)
                with contextlib.suppress(ProcessLookupError, TypeError):
                    handle = os.pidfd_open(writer)
                    self.addCleanup(os.close, handle)
                    time.sleep(delay_s)
                    signal.pidfd_send_signal(handle, signal.SIGKILL)
                regroups += "after 1 regroup" in finish(job).stderr
            self.assert_same(self.take_output(), self.expected)
        self.assertGreater(regroups, 0)

    def test_a_writer_that_was_named_lost_comes_back_and_disturbs_nothing(self):
        with self.started([*launcher(4, 2), "--pause-limit", 5, KMER, *UNITIGS]) as job:
            writer = self.wait_for_writer(job)
            os.kill(writer, signal.SIGSTOP)
            deadline = time.monotonic() + TIMEOUT_S
            while "histo" not in self.files() and time.monotonic() < deadline:
                time.sleep(0.05)
            os.kill(writer, signal.SIGCONT)
            result = finish(job)
        self.assertIn("3 processes on 2 nodes, after 1 regroup", result.stderr)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_same(self.take_output(), self.expected)


if __name__ == "__main__":
    unittest.main()
