"""`relay-kmer count` is exact, whatever the input looks like and however it is shared out."""

import gzip
import pathlib
import random
import unittest

import reference
from harness import REAL_READS, KmerTest, fasta, fastq, random_bases


class AgainstJellyfish(KmerTest):
    def jellyfish(self, reads, k, min_count=1):
        self.succeed(["jellyfish", "count", "-C", "-m", k, "-s", "4M", "-t", 2, "-o", "jf", reads])
        return (self.succeed(["jellyfish", "histo", "jf"]).stdout,
                self.succeed(["jellyfish", "dump", "-c", "-L", min_count, "jf"]).stdout)

    def compare(self, expected, *arguments, shape):
        with self.subTest(arguments=arguments, shape=shape):
            self.kmer("count", *arguments, "--histo", "histo", "--dump", "dump", shape=shape)
            self.assertEqual(self.read("histo"), expected[0])
            self.assert_same_lines(self.read("dump"), expected[1])

    def real_reads(self):
        return self.write("real.fq", gzip.decompress(pathlib.Path(REAL_READS).read_bytes()))

    def test_real_reads_on_several_shapes(self):
        plain = self.real_reads()
        expected = self.jellyfish(plain, 31)
        for reads, shape in ((plain, (1, 1)), (plain, (7, 3)), (REAL_READS, (4, 1)),
                             (REAL_READS, (12, 12))):
            self.compare(expected, "-k", 31, reads, shape=shape)
        self.compare(expected, "-k", 31, REAL_READS, "--updates", shape=(6, 2))

    def test_min_count_thins_the_dump_and_not_the_histogram(self):
        plain = self.real_reads()
        for k in (21, 32, 63):
            expected = self.jellyfish(plain, k, min_count=3)
            self.compare(expected, "-k", k, plain, "--min-count", 3, shape=(5, 2))

    def test_counts_above_ten_thousand_share_the_last_bin(self):
        reads = self.write("deep.fa", fasta(["A" * 10020, "C" * 10021, "AC" * 40000]))
        expected = self.jellyfish(reads, 21)
        self.assertEqual(expected[0], "10000 1\n10001 3\n")
        self.compare(expected, "-k", 21, reads, shape=(3, 1))

    def test_identical_after_a_process_is_killed(self):
        expected = self.jellyfish(self.real_reads(), 31)
        self.compare(expected, "-k", 31, REAL_READS, "--kill", "0@counting", shape=(6, 3))


class CountTest(KmerTest):
    def setUp(self):
        super().setUp()
        self.rng = random.Random(1)

    def reads(self, number, longest):
        """With N, lower case, other letters, and reads that are empty or shorter than k."""
        return ["".join(self.rng.choices("ACGTacgtNR", [60] * 4 + [5] * 4 + [1, 1],
                                         k=self.rng.randrange(longest))) for _ in range(number)]

    def check(self, reads, contents, *flags, k=21, shape=(3, 1)):
        names = [self.write(f"reads{n}", content) for n, content in enumerate(contents)]
        result = self.kmer("count", "-k", k, *names, "--dump", "dump", *flags, shape=shape)
        self.assert_same_lines(self.read("dump"), reference.dump(reference.count(reads, k)))
        self.assertRegex(result.stderr, f"{len(reads):,} records?, {sum(map(len, reads)):,} bases")


class EveryK(CountTest):
    def test_both_ways_of_counting(self):
        reads = self.reads(60, 400) * 2 + ["T" * 200, "AT" * 100, "ACG" * 70]
        for k in range(1, 64):
            for flags in ((), ("--updates",)):
                with self.subTest(k=k, flags=flags):
                    self.check(reads, [fastq(reads)], *flags, k=k, shape=(2, 1))


class Formats(CountTest):
    def test_wrapped_lines_and_line_endings(self):
        reads = self.reads(200, 300)
        texts = {"fasta": fasta(reads), "wrapped fasta": fasta(reads, 7), "fastq": fastq(reads),
                 "wrapped fastq": fastq(reads, 60, quality="@+I>5AB")}
        for name, text in texts.items():
            for variant in (text, text.replace("\n", "\r\n"), text.rstrip("\n"), f"\n{text}\n\n"):
                with self.subTest(name, start=variant[:9], end=variant[-3:]):
                    self.check(reads, [variant])

    def test_reads_longer_than_any_buffer(self):
        reads = [random_bases(self.rng, length) for length in (131071, 30, 140000)]
        for text in (fasta(reads), fasta(reads, 80), fastq(reads).replace("\n", "\r\n")):
            self.check(reads, [text], k=63, shape=(5, 1))

    def test_gzip_members_in_a_row(self):
        reads = self.reads(500, 200)
        text = fastq(reads).encode()
        pieces = [text[:5001], b"", text[5001:], b""]
        self.check(reads, [b"".join(map(gzip.compress, pieces))])

    def test_empty_files_have_no_kmers(self):
        self.check([], ["", gzip.compress(b"")], "--histo", "histo", "--plot", "plot.svg")
        self.assertEqual(self.read("histo"), "")


class Sharing(CountTest):
    def test_qualities_that_look_like_headers_do_not_mislead_a_split(self):
        reads = self.reads(300, 90)
        for quality in ("@", "+", "@ACGT"):
            self.check(reads, [fastq(reads, quality=quality)], shape=(11, 1))

    def test_shares_shorter_than_a_kmer(self):
        reads = [random_bases(self.rng, 100), random_bases(self.rng, 70)]
        self.check(reads, [fasta(reads, 3)], k=41, shape=(13, 1))

    def test_plain_and_gzipped_files_together(self):
        batches = [self.reads(50 * n, 200) for n in range(1, 6)]
        contents = [fasta(batches[0]), gzip.compress(fastq(batches[1]).encode()), fastq(batches[2]),
                    gzip.compress(fasta(batches[3], 50).encode()),
                    gzip.compress(fastq(batches[4]).encode())]
        for shape in ((2, 1), (7, 2)):
            self.check(sum(batches, []), contents, shape=shape)


if __name__ == "__main__":
    unittest.main()
