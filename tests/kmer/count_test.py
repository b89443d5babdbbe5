"""`relay-kmer count` is exact, whatever the input looks like and however it is shared out."""

import bisect
import gzip
import itertools
import pathlib
import random
import re
import unittest
import zlib

import reference
from harness import KmerTest
from reads import REAL_READS, bgzf, bgzf_block, fasta, fastq, random_bases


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

    def test_histo_max_moves_the_last_bin(self):
        reads = self.write("deep.fa", fasta(["A" * 10020, "C" * 10021, "AC" * 40000, "AG" * 20]))
        _, dump = self.jellyfish(reads, 21)
        for highest in (1, 10, 9999, 10001, 39989, 39990, 1_000_000):
            histogram = self.succeed(["jellyfish", "histo", "--high", highest, "jf"]).stdout
            self.compare((histogram, dump), "-k", 21, reads, "--histo-max", highest, shape=(3, 1))

    def test_identical_after_a_process_is_killed(self):
        expected = self.jellyfish(self.real_reads(), 31)
        self.compare(expected, "-k", 31, REAL_READS, "--kill", "0@counting", shape=(6, 3))


class LastBin(KmerTest):
    def count(self, repeats, *flags):
        """Of one k-mer that is seen so often, beside 90,000 that are seen once."""
        self.write("in.fa", fasta(["A" * (30 + repeats), random_bases(random.Random(1), 90_030)]))
        return self.kmer("count", "--quiet", "in.fa", *flags).stderr

    def test_a_warning_says_how_much_it_hides_and_what_would_show_it(self):
        self.assertRegex(self.count(60_000, "--histo", "h"),
                         r"\Arelay-kmer: warning: .* h hides 33% .*--histo-max 60000 .*\n\Z")
        self.assertEqual(self.read("h"), "1 90000\n10001 1\n")
        self.assertEqual(self.count(60_000, "--histo", "h", "--histo-max", 60_000), "")
        self.assertEqual(self.read("h"), "1 90000\n60000 1\n")

    def test_there_is_no_warning_if_it_hides_little_or_is_not_written(self):
        self.assertEqual(self.count(10_500, "--histo", "h"), "")
        self.assertEqual(self.count(60_000), "")

    def test_a_huge_maximum_takes_no_memory(self):
        self.count(60_000, "--histo", "h", "--histo-max", 10**18)
        self.assertEqual(self.read("h"), "1 90000\n60000 1\n")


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
        reads += [reference.flip(read.upper()) for read in reads[:30]]
        for k in range(1, 128):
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

    def test_whole_bgzf_alone_and_beside_other_members(self):
        reads = self.reads(500, 200)
        text = fastq(reads).encode()
        whole, ordinary = bgzf(text) + bgzf_block(b""), gzip.compress(text)
        self.check(reads * 6, [whole, whole + whole, ordinary + whole + ordinary])

    def test_zeros_after_the_last_gzip_member(self):
        reads = self.reads(100, 200)
        for zeros in (1, 200_000):
            self.check(reads, [gzip.compress(fasta(reads).encode()) + bytes(zeros)])

    def test_empty_files_have_no_kmers(self):
        self.check([], ["", gzip.compress(b"")], "--histo", "histo", "--plot", "plot.svg")
        self.assertEqual(self.read("histo"), "")


class Sharing(CountTest):
    def test_qualities_that_look_like_headers_do_not_mislead_a_split(self):
        reads = self.reads(300, 90)
        for quality in ("@", "+", "@ACGT"):
            self.check(reads, [fastq(reads, quality=quality)], shape=(11, 1))

    def check_wrapped(self, quality_lines, short_reads):
        """One read has those lines of qualities, and others of 40 bases follow it."""
        reads = [random_bases(self.rng, 60 * len(quality_lines))]
        reads += [random_bases(self.rng, 40) for _ in range(short_reads)]
        text = fastq(reads[:1], 60, quality="".join(quality_lines))
        text += "".join(f"@{'n' * 8}\n{read}\n+\n{'I' * 40}\n" for read in reads[1:])
        for processes in range(2, 9):
            self.check(reads, [text], shape=(processes, 1))

    def test_wrapped_qualities_that_look_like_a_record_without_an_end(self):
        self.check_wrapped(["@" + "I" * 59, *["I" * 60] * 8, "+" + "I" * 59], short_reads=4)

    def test_wrapped_qualities_that_look_like_a_record_which_swallows_real_ones(self):
        self.check_wrapped([*["I" * 60] * 3, "@" + "I" * 59, *["I" * 60] * 3, "+" + "I" * 59],
                           short_reads=8)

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


class SplitGzip(CountTest):
    """A gzipped file of a megabyte or more is read in ranges, by four processes or more."""

    def setUp(self):
        super().setUp()
        self.text = gzip.decompress(pathlib.Path(REAL_READS).read_bytes())[:6_000_000]
        self.text = self.text[:self.text.rindex(b"\n@SRR") + 1]

    def check_split(self, *files, shape=(7, 2)):
        """Each file is (text, gzipped text). Returns how many processes had reads."""
        plain = [self.write(f"{n}.plain", text) for n, (text, _) in enumerate(files)]
        packed = [self.write(f"{n}.gz", data) for n, (_, data) in enumerate(files)]
        self.kmer("count", "-k", 9, *plain, "--dump", "expected", shape=(1, 1))
        result = self.kmer("count", "-k", 9, *packed, "--dump", "dump", shape=shape)
        self.assert_same_lines(self.read("dump"), self.read("expected"))
        return int(re.search(r"read by (\d+) process", result.stderr)[1])

    def members(self, size):
        return [gzip.compress(self.text[at:at + size], 4) for at in range(0, len(self.text), size)]

    def test_one_member_at_several_levels(self):
        for level in (1, 6):
            packed = gzip.compress(self.text, level)
            self.assertGreaterEqual(self.check_split((self.text, packed)), 4)

    def test_members_smaller_and_larger_than_a_range(self):
        for size in (20_000, 65_280, 2_500_000):
            packed = b"".join(self.members(size))
            self.assertGreaterEqual(self.check_split((self.text, packed)), 4)

    def test_two_files_and_fasta_with_long_lines(self):
        genome = fasta([random_bases(self.rng, 2_200_000) for _ in range(2)]).encode()
        files = [(text, gzip.compress(text, 1)) for text in (self.text, genome)]
        self.assertGreaterEqual(self.check_split(*files, shape=(14, 1)), 6)

    def test_a_file_without_blocks_to_enter_is_read_whole(self):
        self.assertEqual(self.check_split((self.text, gzip.compress(self.text, 0))), 1)

    def test_blocks_that_only_look_real_are_not_trusted(self):
        """A member's header holds deflated reads, which must not count, where a range starts."""
        decoy = zlib.compressobj(memLevel=4).compress(fastq(self.reads(3000, 200)).encode())
        extra_field = (60_000).to_bytes(2, "little") + decoy[:60_000]
        for quarters in (1, 2, 3):
            members = self.members(30_000)
            range_start = (sum(map(len, members)) + len(extra_field)) * quarters // 4
            index = bisect.bisect(list(itertools.accumulate(map(len, members))), range_start)
            member = members[index]
            members[index] = member[:3] + b"\x04" + member[4:10] + extra_field + member[10:]
            self.assertEqual(self.check_split((self.text, b"".join(members)), shape=(4, 1)), 1)


if __name__ == "__main__":
    unittest.main()
