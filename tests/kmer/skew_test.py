"""Input whose k-mers crowd into a few buckets is counted within the same memory as any other."""

import random
import re
import unittest

from harness import KmerTest

TO_BASES = b"ACGT" * 64
# By score_of() in apps/kmer/dna/minimizer.hpp, the minimizer of every k-mer that holds it.
LOWEST = "CCGGCCCAGTTCC"


class LargeBuckets(KmerTest):
    def setUp(self):
        super().setUp()
        self.rng = random.Random(1)

    def bases(self, count):
        return self.rng.randbytes(count).translate(TO_BASES).decode()

    def write_reads(self, reads):
        return self.write("in.fa", "".join(f">r\n{read}\n" for read in reads))

    def expect(self, k, name="in.fa"):
        self.succeed(["jellyfish", "count", "-C", "-m", k, "-s", "8M", "-t", 2, name])
        self.succeed(["jellyfish", "histo", "-o", "all.histo", "mer_counts.jf"])
        self.succeed(["jellyfish", "dump", "-c", "-L", 2, "-o", "expected", "mer_counts.jf"])

    def check(self, k, *arguments, processes=2):
        summary = self.kmer("count", "-k", k, "--histo", "histo", "--min-count", 2, "--dump",
                            "dump", "--max-memory", "56M", *arguments, shape=(processes, 1)).stderr
        self.assertEqual(self.read("histo"), self.read("all.histo"))
        self.assert_same_lines(self.read("dump"), self.read("expected"))
        return summary

    def test_barcodes_between_constant_flanks(self):
        left, right = self.bases(40), self.bases(40)
        self.write_reads(left + self.bases(20) + right for _ in range(250_000))
        self.expect(31)
        self.check(31, "in.fa")

    def test_a_graph_of_barcodes_in_which_few_kmers_join(self):
        left, right = self.bases(40), self.bases(40)
        self.write_reads(left + self.bases(20) + right for _ in range(250_000))
        words = ("unitigs", "in.fa", "--min-count", 2, "-o")
        self.kmer(*words, "expected.fa")
        self.kmer(*words, "out.fa", "--max-memory", "60M")
        self.assert_same_lines(self.read("out.fa"), self.read("expected.fa"))

    def write_reads_with_tails(self, count):
        tails = ["G", "AC", "AGG", "TTAGGG"]
        self.write_reads((self.bases(self.rng.randrange(40, 110)) + tails[number % 4] * 110)[:150]
                         for number in range(count))

    def test_survivors_take_no_more_memory_than_a_job_of_their_size(self):
        def peak_mib(processes, *flags):
            summary = self.kmer("count", "-k", 65, "in.fa", "--max-memory", "300M", "--min-count",
                                2, "--dump", "dump", *flags, shape=(processes, 1)).stderr
            return float(re.search(r"at most ([\d.]+) MiB", summary)[1])

        self.write_reads_with_tails(100_000)
        self.assertLess(peak_mib(4, "--kill", "1@writing"), peak_mib(3) + 16)

    def test_tails_of_one_base_or_a_short_repeat_through_a_loss(self):
        self.write_reads_with_tails(60_000)
        self.expect(65)
        self.check(65, "in.fa", "--kill", "1@writing", processes=4)

    def test_a_minimizer_whose_items_alone_exceed_the_memory(self):
        reads = [self.bases(10) + LOWEST + self.bases(10) for _ in range(1_500_000)]
        flipped = [read[::-1].translate(str.maketrans("ACGT", "TGCA")) for read in reads[:3000]]
        self.write_reads(reads + flipped + [self.bases(50) + reads[0] + self.bases(50)] * 70_000)
        self.expect(31)
        self.assertIn("passes", self.check(31, "in.fa"))
        self.check(31, "in.fa", "--kill", "0@counting", processes=3)
        words = ("unitigs", "in.fa", "--min-count", 2, "-o")
        self.kmer(*words, "expected.fa")
        self.kmer(*words, "out.fa", "--max-memory", "56M")
        self.assertEqual(self.read("out.fa"), self.read("expected.fa"))

    def test_the_buckets_leave_room_for_a_long_window_of_zstd(self):
        self.write_reads(self.bases(100_000) for _ in range(700))
        self.succeed(["zstd", "-1", "--long=26", "in.fa"])
        self.kmer("count", "in.fa", "--histo", "expected")
        self.kmer("count", "in.fa.zst", "--histo", "histo", "--max-memory", "150M", shape=(1, 1))
        self.assertEqual(self.read("histo"), self.read("expected"))

    def test_and_for_one_in_a_later_frame_of_zstd_or_xz(self):
        self.write("first.fa", f">r\n{self.bases(500_000)}\n")
        self.write_reads([self.bases(100_000) for _ in range(20)] * 50)
        self.succeed(["sh", "-ec", """(zstd <first.fa; zstd -1 --long=26 <in.fa) >in.zst
                      (xz -0 <first.fa; xz --lzma2=preset=0,dict=96M <in.fa) >in.xz"""])
        self.kmer("count", "first.fa", "in.fa", "--histo", "expected")
        for name, limit in (("in.zst", "130M"), ("in.xz", "170M")):
            with self.subTest(name):
                self.kmer("count", name, "--histo", "histo", "--dump", "out.kff", "--max-memory",
                          limit, shape=(2, 1))
                self.assertEqual(self.read("histo"), self.read("expected"))
                self.assertEqual((self.directory / "out.kff").read_bytes()[:999].count(b"KFF"), 1)

    def test_a_tiny_file_that_unpacks_to_many_bases(self):
        genome = self.bases(4_000_000)
        self.write("genome.fa", f">g\n{genome}\n")
        reads = [genome[at:at + 10_000] for at in range(0, len(genome), 10_000)]
        self.expect(31, self.write_reads(reads))
        self.write("in.sam", f"@SQ\tSN:g\tLN:{len(genome)}\n" + "".join(
            f"r\t0\tg\t{number * 10_000 + 1}\t60\t10000M\t*\t0\t0\t{read}\t*\n"
            for number, read in enumerate(reads)))
        self.succeed(["samtools", "view", "-T", "genome.fa", "-o", "in.cram", "in.sam"],
                     variables={"REF_PATH": str(self.directory)})
        self.check(31, "in.cram", "--reference", "genome.fa")


if __name__ == "__main__":
    unittest.main()
