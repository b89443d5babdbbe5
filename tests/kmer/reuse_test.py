"""Counts that other tools read, and counts in little memory, against Jellyfish and kmc_tools."""

import gzip
import os
import pathlib
import random
import re
import unittest

import reference
from harness import KMER, KmerTest
from programs import skip_case
from reads import REAL_READS, fasta, random_bases


class RealReadsTest(KmerTest):
    def setUp(self):
        super().setUp()
        lines = gzip.decompress(pathlib.Path(REAL_READS).read_bytes()).decode().splitlines()
        self.reads = lines[1:80_000:4]
        # They have 72 bases each.
        joined = ["".join(self.reads[at:at + 3]) for at in range(0, 3000, 3)]
        self.write("in.fa", fasta(self.reads + joined + joined[::2] + ["G" * 70_000]))

    def jellyfish(self, k, counting=("-C",), dumping=(), reads="in.fa"):
        self.succeed(["jellyfish", "count", *counting, "-m", k, "-s", "1M", "-o", "jf", reads])
        return sorted(self.succeed(["jellyfish", "dump", "-c", *dumping, "jf"]).stdout.splitlines())

    def lines(self, name):
        return self.succeed(["zcat", "-f", name]).stdout.replace("\t", " ").splitlines()

    def read_kff(self, name):
        """kmc_tools merges the sections, so its lines are in order only if each section is."""
        self.succeed(["kmc_tools", "-t1", "-hp", "transform", name, "dump", "-s", "merged"])
        return self.lines("merged")


class Dumps(RealReadsTest):
    def test_kff_and_sorted_text_for_each_width(self):
        for k in (7, 31, 32, 33, 64, 65, 127):
            with self.subTest(k=k):
                expected = self.jellyfish(k)
                self.kmer("count", "-k", k, "in.fa", "--dump", "out.kff")
                self.assert_same(self.read_kff("out.kff"), expected)
                self.kmer("count", "-k", k, "in.fa", "--dump", "out", "--sorted", shape=(2, 2))
                self.assert_same(self.lines("out"), expected)

    def test_kff_may_be_named_in_capitals(self):
        self.kmer("count", "-k", 7, "in.fa", "--dump", "out.KFF")
        (self.directory / "out.KFF").rename(self.directory / "out.kff")
        self.assert_same(self.read_kff("out.kff"), self.jellyfish(7))

    def test_forward_counts_between_limits(self):
        for k, flags in ((8, ()), (21, ()), (21, ("--updates",)), (70, ())):
            self.kmer("count", "-k", k, "in.fa", "--forward", "--min-count", 2, "--max-count", 9,
                      "--dump", "out", "--sorted", *flags)
            self.assert_same(self.lines("out"), self.jellyfish(k, (), ("-L", 2, "-U", 9)))

    def test_through_losses(self):
        expected = self.jellyfish(31)
        drills = ("--kill", "0@counting", "--kill", "2@writing")
        for flags in (("out.kff",), ("out.gz", "--sorted")):
            result = self.kmer("count", "in.fa", *drills, "--dump", *flags)
            self.assertIn("2 regroups", result.stderr)
        self.assert_same(self.read_kff("out.kff"), expected)
        self.assert_same(self.lines("out.gz"), expected)

    def test_kff_from_so_many_processes_that_rank_0_only_writes(self):
        expected = self.jellyfish(31)
        for drills in ((), ("--kill", "0@reading", "--kill", "2@writing")):
            self.kmer("count", "in.fa", *drills, "--dump", "out.kff", shape=(17, 1))
            self.assert_same(self.read_kff("out.kff"), expected)
            (self.directory / "out.kff").unlink()

    def test_kff_without_kmers_and_of_one_strand(self):
        self.kmer("count", "in.fa", "--min-count", 10**6, "--dump", "none.kff")
        self.assertEqual(self.read_kff("none.kff"), [])
        self.kmer("count", "in.fa", "--min-count", 60_000, "--forward", "--dump", "one.kff")
        self.assertEqual(self.read_kff("one.kff"), self.jellyfish(31, (), ("-L", 60_000)))
        are_canonical = [(self.directory / name).read_bytes()[7]
                         for name in ("none.kff", "one.kff")]
        self.assertEqual(are_canonical, [1, 0])

    def test_the_counts_of_kff_are_as_wide_as_the_largest_needs(self):
        for largest, count_bytes in ((255, 1), (256, 2)):
            self.kmer("count", "-k", 8, "in.fa", "--max-count", largest, "--dump", "out.kff")
            expected = self.jellyfish(8, dumping=("-U", largest))
            self.assert_same(self.read_kff("out.kff"), expected)
            size = (self.directory / "out.kff").stat().st_size
            self.assertEqual(size // len(expected), 2 + count_bytes)

    def test_refusals(self):
        for pattern, words in (("below --min-count", "d --min-count 3 --max-count 2"),
                               ("Leave out --parts", "d.kff --parts"),
                               ("Leave out --parts", "d --sorted --parts"),
                               ("is for a dump in text", "d.kff --sorted")):
            self.assert_one_error(self.attempt([KMER, "count", "in.fa", "--dump", *words.split()]),
                                  pattern)
        self.assertEqual(self.files(), {"in.fa"})


def figure(pattern, summary):
    return float(re.search(pattern.replace("#", r"([\d.]+)"), summary)[1])


class Passes(RealReadsTest):
    COPIES = 40
    LIMIT = ("--max-memory", "48M")

    def setUp(self):
        super().setUp()
        self.write("deep.fa", self.read("in.fa") * self.COPIES)
        self.expected = self.deepened(self.jellyfish(21))

    def deepened(self, lines):
        return [f"{kmer} {int(count) * self.COPIES}" for kmer, count in map(str.split, lines)]

    def count(self, *flags, reads="deep.fa", processes=2):
        summary = self.kmer("count", "-k", 21, reads, *self.LIMIT, *flags,
                            shape=(processes, 1)).stderr
        self.assertRegex(summary, r"in \d+ passes")
        self.assertLessEqual(figure("at most # MiB", summary), 48)
        return figure("in # passes", summary)

    def test_reads_that_repeat_take_only_two_passes(self):
        self.assertEqual(self.count("--dump", "out", "--sorted", "--forward"), 2)
        self.assert_same(self.lines("out"), self.deepened(self.jellyfish(21, ())))

    def test_reads_that_never_repeat_take_many_passes_and_outlast_a_loss_in_a_later_one(self):
        generator = random.Random(1)
        self.write("thin.fa", b">r\n" + generator.randbytes(12_000_000).translate(b"ACGT" * 64))
        self.write("both", "thin.fa\nin.fa\n")
        words = ("--min-count", 2, "--dump")
        self.kmer("count", "-k", 21, "@both", "--histo", "all", *words, "expected", "--sorted")
        for processes, *flags in ((1, "out.kff"), (1, "sorted", "--sorted"),
                                  (2, "out", "--kill", "0@counting")):
            passes = self.count("--histo", "histo", *words, *flags, reads="@both",
                                processes=processes)
            # The drill strikes at the middle bucket, which is then past the first pass.
            self.assertGreaterEqual(passes, 3)
            self.assertEqual(self.read("histo"), self.read("all"))
        for lines in (self.read_kff("out.kff"), self.lines("sorted"), sorted(self.lines("out"))):
            self.assert_same(lines, self.lines("expected"))

    def test_every_output_is_the_same_in_several_passes(self):
        self.count("--dump", "out", "--sorted")
        self.assert_same(self.lines("out"), self.expected)
        self.count("--dump", "out.kff")
        self.assert_same(self.read_kff("out.kff"), self.expected)
        self.write("deep.gz", gzip.compress(self.read("in.fa").encode(), 1) * self.COPIES)
        self.count("--dump", "out.gz", reads="deep.gz", processes=4)
        self.assert_same(sorted(self.lines("out.gz")), self.expected)

    def test_through_losses_in_the_first_pass_and_a_later_one(self):
        self.count("--dump", "out", "--kill", "1@reading", "--kill", "0@counting", processes=4)
        self.assert_same(sorted(self.lines("out")), self.expected)

    def test_survivors_that_no_longer_have_room_for_all(self):
        words = ("count", "-k", 21, "deep.fa", "--max-memory", "170M", "--dump", "out")
        self.assertNotIn("passes", self.kmer(*words, shape=(2, 1)).stderr)
        summary = self.kmer(*words, "--kill", "1@counting", shape=(2, 1)).stderr
        self.assertRegex(summary, r"(?s)resumed .* in \d+ passes")
        self.assert_same(sorted(self.lines("out")), self.expected)

    def test_unitigs(self):
        words = ("unitigs", "-k", 21, "deep.fa", "--min-count", 5 * self.COPIES, "-o")
        self.kmer(*words, "expected.fa")
        self.assertIn("passes", self.kmer(*words, "out.fa", *self.LIMIT).stderr)
        self.assert_same(self.lines("out.fa"), self.lines("expected.fa"))

    def peak_mib(self, *arguments, prefix=()):
        """Through `time`, since a child of this process would begin with its peak."""
        result = self.attempt(["time", "-qf", "%M", "-o", "peak", *prefix,
                               KMER, *arguments, "-n", 1])
        return result.stderr, int(self.read("peak")) / 1024

    def test_the_limit_of_a_control_group(self):
        group = ("env", f"LD_PRELOAD={os.environ['KMER_FAULTS_LIBRARY']}", "KMER_FAULTS=own-group",
                 "KMER_MIB=100")
        errors, peak = self.peak_mib("count", "-k", 21, "deep.fa", "--dump", "out", prefix=group)
        self.assertIn("passes", errors)
        self.assertLessEqual(peak, 100)
        self.assert_same(sorted(self.lines("out")), self.expected)

    def test_memory_that_fills_bit_by_bit_stays_within_the_limit(self):
        genome = random.Random(1).randbytes(15_000_000).translate(b"ACGT" * 64)
        self.write("big.fa", b">r\n" + genome)
        for limit in (100, 150, 200):
            errors, peak = self.peak_mib("unitigs", "big.fa", "--min-count", 1, "-o", "out.fa",
                                         "--max-memory", f"{limit}M")
            self.assertIn("too little memory", errors)
            self.assertLessEqual(peak, limit)

    def test_so_does_a_vector_that_is_made_at_its_full_size(self):
        bases = random.Random(1).randbytes(31 * 4_000_000).translate(b"ACGT" * 64)
        self.write("lone.fa", b"".join(b">r\n%s\n" % bases[at:at + 31]
                                       for at in range(0, len(bases), 31)))
        for limit in (135, 145, 155):
            errors, peak = self.peak_mib("unitigs", "lone.fa", "--min-count", 1, "-o", "out.fa",
                                         "--max-memory", f"{limit}M")
            self.assertIn("too little memory", errors)
            self.assertLessEqual(peak, limit)


class Thrift(KmerTest):
    def test_hot_kmers_and_short_ones_take_no_more_memory_if_there_are_more(self):
        reads = ["G" * 150, "TTAGGG" * 25, random_bases(random.Random(1), 60)]
        for k in (7, 31, 127):
            peaks = []
            for copies in (3, 200_001):
                self.write("in.fa", fasta(reads) * copies)
                summary = self.kmer("count", "-k", k, "in.fa", "--dump", "out").stderr
                peaks.append(figure("at most # MiB", summary))
                counts = {kmer: times * copies for kmer, times in reference.count(reads, k).items()}
                self.assert_same_lines(self.read("out"), reference.dump(counts))
            self.assertLess(peaks[1], peaks[0] + 12)

    def test_the_number_of_processes_follows_the_input_and_a_quota(self):
        self.write("tiny.fa", fasta(["A" * 40]))
        self.assertIn(" 1 process on", self.succeed([KMER, "count", "tiny.fa"]).stderr)
        if self.attempt(["unshare", "-rm", "true"]).returncode != 0:
            skip_case(self, "mount namespaces are not allowed here")
        self.write("in.fa", fasta(["A" * 9_000_000]))
        (self.directory / "groups").mkdir()
        for quota, processes in ((100_000, 1), (150_000, min(2, len(os.sched_getaffinity(0))))):
            self.write("groups/cpu.max", f"{quota} 100000\n")
            result = self.succeed(["unshare", "-rm", "sh", "-c",
                                   'mount --bind groups /sys/fs/cgroup && exec "$@"', "-", KMER,
                                   "count", "in.fa"])
            self.assertEqual(figure("s, # process", result.stderr), processes)


if __name__ == "__main__":
    unittest.main()
