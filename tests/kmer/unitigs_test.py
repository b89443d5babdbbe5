"""`relay-kmer unitigs` equals bcalm and the serial reference, on any number of processes."""

import random
import re
import unittest

import reference
from harness import KmerTest
from reads import REAL_READS, fasta, random_bases, sequence_with_errors
from reference import canonical, flip


def parse_fasta(text):
    """Returns (header, bases) for each record."""
    lines = text.splitlines()
    return list(zip(lines[::2], lines[1::2]))


def occurrences_in(header):
    return int(re.search(r"KC:i:(\d+)", header)[1])


def without_strand_or_rotation(text, k):
    def identity(bases):
        may_be_cycle = bases[:k - 1] == bases[1 - k:]
        kmers = reference.kmers_of(bases, k)
        return " ".join(sorted(map(canonical, kmers))) if may_be_cycle else canonical(bases)

    return sorted((identity(bases), occurrences_in(header)) for header, bases in parse_fasta(text))


class AgainstBcalm(KmerTest):
    def compare(self, k, runs):
        self.succeed(["bcalm", "-in", REAL_READS, "-kmer-size", k, "-abundance-min", 3,
                      "-minimizer-size", 8, "-nb-cores", 2, "-max-memory", 1000, "-out", "bcalm"])
        expected = without_strand_or_rotation(self.read("bcalm.unitigs.fa"), k)
        for shape, *flags in runs:
            with self.subTest(k=k, shape=shape, flags=flags):
                self.kmer("unitigs", "-k", k, "--min-count", 3, REAL_READS, "-o", "out.fa", *flags,
                          shape=shape)
                self.assert_same(without_strand_or_rotation(self.read("out.fa"), k), expected)

    def test_real_reads_on_several_shapes_and_after_a_kill(self):
        self.compare(31, [[(1, 1)], [(4, 1)], [(9, 3)], [(6, 6), "--kill", "2@compacting"]])

    def test_even_and_long_kmers(self):
        for k in (12, 32, 55):
            self.compare(k, [[(5, 2)]])


class GraphTest(KmerTest):
    def setUp(self):
        super().setUp()
        self.rng = random.Random(2)

    def bases(self, length):
        return random_bases(self.rng, length)

    def check(self, reads, k, cleans=False, min_count=1, shape=(3, 1), ratio=None):
        """Compares texts, counts and edges with the reference, and returns the unitigs."""
        self.write("reads.fa", fasta(reads))
        self.kmer("unitigs", "-k", k, "--min-count", min_count, "reads.fa", "-o", "out.fa",
                  *["--clean"] * cleans, *["--clean-ratio", ratio] * bool(ratio), shape=shape)
        counts = reference.count(reads, k, min_count)
        if cleans:
            counts = reference.clean(counts, k, ratio or reference.CLEAN_RATIO)
        return self.check_output(counts, k)

    def check_output(self, counts, k):
        expected = reference.unitigs(counts, k)
        records = parse_fasta(self.read("out.fa"))
        self.assert_same(sorted((bases, occurrences_in(header)) for header, bases in records),
                         [(bases, reference.occurrences(bases, counts, k)) for bases in expected])
        by_number = {header.split()[0][1:]: bases for header, bases in records}
        edges = [(bases, sign, by_number[other], other_sign) for header, bases in records
                 for sign, other, other_sign in re.findall(r"L:(.):(\d+):(.)", header)]
        self.assert_same(sorted(edges), reference.edges(expected, k))
        return expected


class Shapes(GraphTest):
    def test_a_long_path_through_all_processes_is_one_unitig(self):
        genome = self.bases(20000)
        self.assertEqual(self.check([genome], 31, shape=(6, 2)), [canonical(genome)])

    def test_cycles_of_every_size_are_cut_once(self):
        # A very short random cycle might be its own reverse complement, which is a hairpin.
        cycles = ["A", "AC", "ACG", "AACC"]
        cycles += [self.bases(length) for length in (*range(9, 70), 128, 1024, 5000)]
        reads = [(cycle * 40)[:len(cycle) + 35] for cycle in cycles]
        for k in (21, 34):
            self.assertEqual(len(self.check(reads, k, shape=(5, 1))), len(cycles))

    def test_a_cycle_of_the_longest_kmers(self):
        self.assertEqual(len(self.check([self.bases(500) * 2], 127)), 1)

    def test_hairpins_and_palindromic_kmers(self):
        arms = [self.bases(length) for length in (8, 9, 16, 17, 40, 200)]
        reads = [arm + flip(arm) for arm in arms] + ["AT" * 50, "ACGT" * 30]
        for k in (15, 16, 32, 33, 34, 64, 65, 126, 127):
            self.check(reads, k)

    def test_no_kmers_make_an_empty_graph(self):
        self.assertEqual(self.check(["ACGT"], 31, cleans=True), [])

    def test_gfa_has_the_mean_count_as_its_depth(self):
        read = self.bases(32)
        self.write("reads.fa", fasta([read] * 15 + [read[:31]]))
        self.kmer("unitigs", "--min-count", 2, "reads.fa", "-o", "out.gfa")
        self.assertEqual(self.read("out.gfa").splitlines()[1].split("\t")[3:],
                         ["LN:i:32", "KC:i:31", "km:f:15.5", "DP:f:15.5"])

    def test_gfa_has_each_edge_once(self):
        arm = self.bases(30)
        expected = self.check([self.bases(600), arm + flip(arm), "A" * 20], 7)
        self.kmer("unitigs", "-k", 7, "--min-count", 1, "reads.fa", "-o", "out.gfa")
        header, *rows = [line.split("\t") for line in self.read("out.gfa").splitlines()]
        self.assertEqual(header, ["H", "VN:Z:1.0"])
        segments = {row[1]: row[2] for row in rows if row[0] == "S"}
        self.assertEqual(sorted(segments.values()), expected)
        edges, mirror = [], {"+": "-", "-": "+"}
        for _, start, start_sign, end, end_sign, overlap in (row for row in rows if row[0] == "L"):
            self.assertEqual(overlap, "6M")
            edges += {(segments[start], start_sign, segments[end], end_sign),
                      (segments[end], mirror[end_sign], segments[start], mirror[start_sign])}
        self.assertEqual(sorted(edges), reference.edges(expected, 7))


class CleaningRules(GraphTest):
    K = 21

    def setUp(self):
        super().setUp()
        self.genome = self.bases(600)

    def other_base(self, at):
        return flip(self.genome[at])

    def branch(self, kmers):
        return self.genome[250:300] + self.other_base(300) + self.bases(kmers - 1)

    def variant(self):
        return self.genome[:300] + self.other_base(300) + self.genome[301:]

    def cleaned(self, reads, ratio="1"):
        """At a ratio of 1, the weaker branch goes however strong it is. None is the default."""
        return self.check(reads, self.K, cleans=True, ratio=ratio)

    def test_two_well_supported_alleles_stay_by_default(self):
        self.assertEqual(len(self.cleaned([self.genome] * 40 + [self.variant()] * 39, None)), 4)
        self.assertEqual(len(self.cleaned([self.genome, self.variant()], None)), 4)

    def test_a_branch_goes_up_to_exactly_the_ratio(self):
        for branch, unitigs in ((self.variant(), 4), (self.branch(10), 3)):
            for ratio, depth in ((None, 5), ("0.1", 2), ("0.35", 7)):
                with self.subTest(unitigs=unitigs, ratio=ratio):
                    reads = [self.genome] * 20 + [branch] * depth
                    self.assertEqual(self.cleaned(reads, ratio), [canonical(self.genome)])
                    self.assertEqual(len(self.cleaned([*reads, branch], ratio)), unitigs)

    def test_a_tip_is_clipped_up_to_2k_kmers(self):
        self.assertEqual(self.cleaned([self.genome] * 3 + [self.branch(2 * self.K)]),
                         [canonical(self.genome)])
        self.assertEqual(len(self.cleaned([self.genome] * 3 + [self.branch(2 * self.K + 1)])), 3)

    def test_tips_and_bubbles_each_have_a_length(self):
        tip = self.genome[50:100] + self.other_base(100) + self.bases(49)
        reads = [self.genome] * 9 + [tip, self.variant()]
        self.write("reads.fa", fasta(reads))
        for lengths, unitigs in (((50, 0), 4), ((50, 20), 4), ((49, 21), 3), ((50, 21), 1)):
            self.kmer("unitigs", "-k", self.K, "--min-count", 1, "reads.fa", "-o", "out.fa",
                      "--clean", "--tip-length", lengths[0], "--bubble-length", lengths[1])
            counts = reference.clean(reference.count(reads, self.K), self.K, lengths=lengths)
            self.assertEqual(len(self.check_output(counts, self.K)), unitigs)

    def test_a_tip_that_is_the_stronger_branch_stays(self):
        self.assertEqual(len(self.cleaned([self.genome] + [self.branch(10)] * 3)), 3)

    def test_a_forked_tip_takes_two_rounds(self):
        branch = self.branch(30)
        fork = branch[:-10] + flip(branch[-10])
        self.assertEqual(self.cleaned([self.genome] * 5 + [branch, fork]), [canonical(self.genome)])

    def test_a_bubble_keeps_its_stronger_arm(self):
        self.assertEqual(self.cleaned([self.genome] * 2 + [self.variant()] * 3),
                         [canonical(self.variant())])

    def test_a_tied_bubble_keeps_one_arm(self):
        self.assertEqual(len(self.cleaned([self.genome, self.variant()])), 1)

    def test_a_short_unitig_on_its_own_stays(self):
        self.assertEqual(len(self.cleaned([self.genome, self.bases(25)])), 2)


class AgainstReference(GraphTest):
    def test_dense_graphs_of_short_kmers(self):
        for k in range(2, 11):
            for filling in (0.05, 0.3):
                reads = [self.bases(k + 12) for _ in range(min(int(4**k * filling / 26) + 1, 300))]
                for cleans, ratio in ((False, None), (True, "1"), (True, "0.7")):
                    with self.subTest(k=k, filling=filling, ratio=ratio):
                        self.check(reads, k, cleans, shape=(2 + k % 4, 1), ratio=ratio)

    def test_cleaning_reads_with_errors_and_repeats(self):
        repeat = self.bases(90)
        genome = repeat.join(self.bases(1200) for _ in range(4)) + flip(repeat) + "CA" * 40
        reads = sequence_with_errors(self.rng, genome, coverage=25, length=120, error_rate=0.01)
        for k, min_count in ((15, 1), (24, 2), (33, 1), (63, 1), (81, 1)):
            for ratio in (None, "1"):
                with self.subTest(k=k, ratio=ratio):
                    self.check(reads, k, True, min_count, shape=(7, 3), ratio=ratio)

    def test_cleaning_real_reads_gives_the_same_bytes_on_any_shape(self):
        self.kmer("count", "--min-count", 3, REAL_READS, "--dump", "dump")
        lines = self.read("dump").splitlines()
        counts = {kmer: int(times) for kmer, times in map(str.split, lines)}
        outputs = set()
        for shape in ((1, 1), (2, 1), (5, 5), (16, 4)):
            self.kmer("unitigs", "--min-count", 3, REAL_READS, "--clean", "-o", "out.fa",
                      shape=shape)
            outputs.add(self.read("out.fa"))
        self.assertEqual(len(outputs), 1)
        self.check_output(reference.clean(counts, 31), 31)


class Distribution(KmerTest):
    def test_no_process_holds_the_whole_graph(self):
        def largest_process_mib(processes):
            result = self.kmer("unitigs", "--min-count", 1, "--clean", "genome.fa", "-o", "out.fa",
                               shape=(processes, 1))
            return float(re.search(r"at most ([\d.]+) MiB in one process", result.stderr)[1])

        rng = random.Random(6)
        self.write("genome.fa", fasta(random_bases(rng, 1000) for _ in range(4000)))
        self.assertLess(largest_process_mib(12), largest_process_mib(1) / 3)


if __name__ == "__main__":
    unittest.main()
