"""A graph fits in the stated 80 bytes for each k-mer, even if few k-mers join. That is done in
rounds, which must not show in the output.
"""

import gzip
import random
import unittest

from harness import KmerTest

TO_BASES = b"ACGT" * 64


class ShortUnitigs(KmerTest):
    def setUp(self):
        super().setUp()
        self.rng = random.Random(1)

    def bases(self, count):
        return self.rng.randbytes(count).translate(TO_BASES).decode()

    def write_barcodes(self, count):
        left, right = self.bases(40), self.bases(40)
        self.write("in.fa", "".join(f">r\n{left}{self.bases(20)}{right}\n" for _ in range(count)))

    def expect(self, *flags):
        """Makes the graph without a limit. Returns its text."""
        self.words = ("unitigs", "in.fa", *flags)
        self.kmer(*self.words, "--histo", "histo", "-o", "expected.gfa")
        return self.read("expected.gfa")

    def within_the_stated_need(self, *flags, shape, min_count=1):
        bins = (map(int, line.split()) for line in self.read("histo").splitlines())
        kept = sum(kmers for times, kmers in bins if times >= min_count)
        mib = 51 + 80 * kept // shape[0] // 2**20
        self.kmer(*self.words, *flags, "--max-memory", f"{mib}M", shape=shape)

    def assert_same_text(self, actual, expected):
        self.assert_same(actual.splitlines(), expected.splitlines())


class StatedNeed(ShortUnitigs):
    def test_barcodes_on_one_process(self):
        self.write_barcodes(600_000)
        expected = self.expect("--min-count", 2)
        self.within_the_stated_need("-o", "out.gfa", shape=(1, 1), min_count=2)
        self.assert_same_text(self.read("out.gfa"), expected)

    def test_kmers_that_are_all_alone_with_copies_on_three_nodes(self):
        self.write("in.fa", "".join(f">r\n{self.bases(31)}\n" for _ in range(1_200_000)))
        expected = self.expect("--min-count", 1, "--clean")
        self.within_the_stated_need("-o", "out.gfa", shape=(3, 3))
        self.assert_same_text(self.read("out.gfa"), expected)


class CrowdedMinimizers(ShortUnitigs):
    def test_their_homes_are_not_left_with_their_kmers(self):
        left, right = self.bases(40), self.bases(40)
        # By score_of() in apps/kmer/dna/minimizer.hpp, the minimizer of every k-mer that holds it.
        reads = [self.bases(9) + "CCGGCCCAGTTCC" + self.bases(9) for _ in range(600_000)]
        reads += [left + read + right for read in reads[:2000]]
        self.write("in.fa", "".join(f">r\n{read}\n" for read in reads))
        expected = self.expect("--min-count", 1)
        self.within_the_stated_need("-o", "out.gfa", shape=(6, 2))
        self.assert_same_text(self.read("out.gfa"), expected)

    def test_nor_is_more_needed_if_those_lie_in_paths(self):
        self.write("in.fa", "".join(f">r\n{self.bases(18)}CCGGCCCAGTTCC{self.bases(18)}\n"
                                    for _ in range(220_000)))
        expected = self.expect("--min-count", 1)
        self.within_the_stated_need("-o", "out.gfa", shape=(3, 1))
        self.assert_same_text(self.read("out.gfa"), expected)


class Rounds(ShortUnitigs):
    def test_a_dense_graph_in_every_kind_of_output_and_through_a_loss(self):
        """Of an even k, and with k - 1 even, since those have palindromes of differing kinds."""
        self.write("in.fa", f">r\n{self.bases(90_000)}\n")
        for k in (9, 10):
            expected = self.expect("-k", k, "--min-count", 1, "--clean")
            self.within_the_stated_need("-o", "out.gfa.gz", shape=(3, 1))
            text = gzip.decompress((self.directory / "out.gfa.gz").read_bytes()).decode()
            self.assert_same_text(text, expected)
            self.within_the_stated_need("-o", "parts.gfa", "--parts", shape=(3, 1))
            self.assert_same_text(self.read_parts("parts.gfa"), expected)
            self.within_the_stated_need("-o", "out.gfa", "--kill", "0@writing", shape=(4, 2))
            self.assert_same_text(self.read("out.gfa"), expected)


if __name__ == "__main__":
    unittest.main()
