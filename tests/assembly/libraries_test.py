"""relay::ReadSlices and relay::Paths, on real processes."""

import gzip
import random
import re
import shutil
import subprocess
import unittest

import programs


def draw_reads(count, longest, seed=1):
    draw = random.Random(seed)
    return ["".join(draw.choices("ACGTN", [9, 9, 9, 9, 1], k=draw.randrange(longest)))
            for _ in range(count)]


def fasta(reads, width=60):
    lines = []
    for number, read in enumerate(reads):
        lines += [f">{number}", *(read[at:at + width] for at in range(0, len(read), width))]
    return "".join(line + "\n" for line in lines).encode()


def fastq(reads):
    """Its qualities may begin as a record does."""
    draw = random.Random(2)
    return "".join(f"@{number}\n{read}\n+\n{''.join(draw.choices('@+I#5', k=len(read)))}\n"
                   for number, read in enumerate(reads)).encode()


class Slices(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.many = [read for read in draw_reads(16000, 200) if read]
        cls.gzipped = gzip.compress(fastq(cls.many), 4)

    def setUp(self):
        self.folder = programs.temporary_folder(self)

    def attempt(self, files, slice_bytes, processes=3, flags=(), **variables):
        for name, content in files.items():
            if content is not None:
                (self.folder / name).write_bytes(content)
        command = [*programs.launcher(processes, processes), *flags,
                   programs.program("print-slices"), slice_bytes, *files]
        return programs.run(command, variables, cwd=self.folder)

    def check(self, result, reads, least_slices):
        self.assertEqual(result.returncode, 0, result.stderr)
        head, *lines = [line.split(" ") for line in result.stdout.splitlines()]
        self.assertEqual(int(head[1]), len(reads))
        self.assertTrue([line[1:] for line in lines] ==
                        [[str(number), read] for number, read in enumerate(reads)])
        self.assertGreaterEqual(len({line[0] for line in lines}), least_slices)

    def test_each_read_is_whole_in_one_slice_whatever_the_size_of_the_job(self):
        long, short = draw_reads(40, 3000), draw_reads(300, 100)
        files = {"a.fa": fasta(long).lower().replace(b"t", b"u"), "empty": b"",
                 "b.fq.gz": self.gzipped, "c.fq": fastq(short).replace(b"\n", b"\r\n")}
        results = [self.attempt(files, 700, processes) for processes in (1, 3)]
        self.check(results[0], long + self.many + short, 60)
        self.assertTrue(results[0].stdout == results[1].stdout)

    def test_a_line_may_span_many_slices(self):
        reads = ["".join(random.Random(size).choices("ACGT", k=size))
                 for size in (2_500_000, 9, 600_000)]
        text = fasta(reads, width=10**9)
        self.check(self.attempt({"a.fa": text}, 500), reads, 2)
        self.check(self.attempt({"a.gz": gzip.compress(text, 1)}, 1), reads, 2)

    def test_fastq_whose_qualities_pass_for_records_is_one_slice(self):
        reads = ["ACGT" * 40] * 50
        wrapped = "".join("@r\n" + "\n".join(read + "+" + "@I+I" * 40) + "\n" for read in reads)
        few = self.many[:500]
        self.check(self.attempt({"a": fastq(few), "b": wrapped.encode()}, 900), few + reads, 50)

    def test_its_advice_names_its_own_options(self):
        header = b"\x1f\x8b\x08\x04" + bytes(6) + b"\x06\0BC\x02\0"
        rest = gzip.compress(b">0\nACGT\n")[10:]
        result = self.attempt({"a.gz": header + (len(rest) + 17).to_bytes(2, "little") + rest}, 99)
        self.assertIn("give the option may_lack_end_block", result.stderr)

    def test_one_gzipped_file_is_cut(self):
        self.check(self.attempt({"a.gz": self.gzipped}, 1), self.many, 4)

    def test_gzip_that_cannot_be_entered_is_one_slice(self):
        self.check(self.attempt({"a.gz": gzip.compress(fastq(self.many), 0)}, 1), self.many, 1)

    def check_alignments(self, kind, least_slices, processes=3, **variables):
        if not shutil.which("samtools"):
            programs.skip_case(self, "needs samtools")
        file = subprocess.run(["samtools", "import", "-0", "-", "-O", kind], check=True,
                              input=fastq(self.many), capture_output=True).stdout
        result = self.attempt({f"a.{kind}": file}, 1, processes, **variables)
        if "need a build with htslib" in result.stderr:
            programs.skip_case(self, "needs htslib")
        self.check(result, self.many, least_slices)

    def test_bam_is_cut(self):
        self.check_alignments("bam", 4)

    def test_cram_leaves_the_programs_environment_as_it_was(self):
        self.check_alignments("cram", 1, REF_PATH="", AFTER_OPEN='test -z "$REF_PATH"')

    def test_two_slices_of_bam_that_has_moved_can_be_read_at_once(self):
        self.check_alignments("bam", 4, 1, AFTER_OPEN="mv a.bam b.bam", NESTED="1")

    def test_the_same_reads_twice_are_refused_unless_that_is_meant(self):
        few = self.many[:500]
        for copy in [fastq(few), gzip.compress(fastq(few)), fasta(few).lower()]:
            result = self.attempt({"a": fastq(few), "other": fastq(few[1:]), "b": copy}, 5000)
            self.assertEqual((result.returncode, result.stdout), (1, ""))
            self.assertIn("a and b have the same reads", result.stderr)
        self.check(self.attempt({"a": None, "b": None}, 5000, ALLOWS_REPEATS="1"), few * 2, 2)

    def test_files_that_only_have_equal_totals_pass(self):
        files = {"a": b">0\nACGT\n", "b": b">0\nTGCA\n", "empty": b"", "also-empty": b""}
        self.check(self.attempt(files, 5000), ["ACGT", "TGCA"], 2)

    def test_a_bad_file_aborts_the_job_and_is_named(self):
        text = fastq(self.many[:500])
        wrong_checksum = self.gzipped[:-8] + bytes(4) + self.gzipped[-4:]
        cases = [(None, "cannot open bad"), (text[:-9], "bad, record 500: "),
                 (text.replace(b"@250\n", b"@250\n7"), "bad, record 251: its sequence holds '7'"),
                 (self.gzipped[:-20000], "truncated"), (wrong_checksum, "incorrect data check")]
        for content, message in cases:
            with self.subTest(message):
                result = self.attempt({"good": text, "bad": content}, 5000)
                self.assertEqual((result.returncode, result.stdout), (1, ""))
                self.assertIn(message, result.stderr)

    def test_a_file_that_changes_after_it_was_opened_is_an_error(self):
        result = self.attempt({"a.fa": b">0\nACGT\n"}, 5000, 1, AFTER_OPEN="echo '>0\nACGA' >a.fa")
        self.assertEqual((result.returncode, result.stdout), (1, ""))
        self.assertIn("changed during the run", result.stderr)

    def test_a_replacement_is_told_the_index(self):
        result = self.attempt({"a.gz": self.gzipped}, 1, flags=["--restart"],
                              AFTER_OPEN="kill -9 $PPID")
        self.check(result, self.many, 4)

    def test_a_replacement_that_lacks_the_files_costs_only_itself(self):
        result = self.attempt({"a.gz": self.gzipped}, 1, flags=["--restart"],
                              AFTER_OPEN="rm a.gz; kill -9 $PPID")
        self.assertIn("cannot open a.gz", result.stderr)
        self.assertEqual(len(result.stdout.splitlines()), 1 + len(self.many))

    def test_so_does_one_whose_copy_differs_only_in_the_middle(self):
        text = fastq(self.many[:500])
        for host in "012":
            (self.folder / host).mkdir()
            (self.folder / host / "a.fq").write_bytes(text)
        (self.folder / "0/next").write_bytes(text.replace(b"@250\n", b"@052\n"))
        in_own_folder = ["sh", "-c", 'cd $RELAY_RANK && exec "$@"', "-"]
        result = self.attempt({"a.fq": None}, 5000, IN_A_STATE="1",
                              flags=["--restart", "--max-restarts", 1, *in_own_folder],
                              AFTER_OPEN="mv next a.fq; kill -9 $PPID")
        self.assertIn("changed during the run", result.stderr)
        self.assertEqual(len(result.stdout.splitlines()), 1 + 500, result.stderr)


class FewDescriptors(unittest.TestCase):
    setUp, attempt = Slices.setUp, Slices.attempt

    def test_a_process_that_is_refused_one_costs_only_itself(self):
        result = self.attempt({"a.fa": b">0\nACGT\n"}, 5000, IN_A_STATE="1", NO_DESCRIPTORS="1")
        self.assertIn("Too many open files", result.stderr)
        self.assertEqual(result.stdout.splitlines()[1:], ["0 0 ACGT"], result.stderr)


class Paths(unittest.TestCase):
    def test_scattered_paths_and_cycles_are_found_in_a_job_of_any_size(self):
        for shape in [(1, 1), (2, 2), (7, 3)]:
            with self.subTest(shape):
                result = programs.run([*programs.launcher(*shape),
                                       programs.program("random-paths")])
                self.assertEqual(result.returncode, 0, result.stderr)

    def test_a_node_that_is_added_twice_fails_the_job(self):
        for how in ["twice", "shared"]:
            result = programs.run([*programs.launcher(2), programs.program("random-paths"), how])
            self.assertEqual(result.stderr.count("node 7 was added to Paths twice"), 2,
                             result.stderr)


class Sizes(unittest.TestCase):
    setUp, attempt, check = Slices.setUp, Slices.attempt, Slices.check

    def test_a_record_of_fastq_is_not_read_again_for_each_slice_that_it_spans(self):
        reads = ["".join(random.Random(seed).choices("ACGT", k=3_000_000)) for seed in range(6)]
        text = "".join(f"@r\n{read}\n+\n{'@' * len(read)}\n" for read in reads).encode()
        result = self.attempt({"a.fq": text}, 20000, 1, AFTER_OPEN="grep rchar /proc/$PPID/io >&2")
        self.check(result, reads, 2)
        self.assertLess(int(re.search(r"rchar: (\d+)", result.stderr)[1]), 50 * len(text))

    def test_nor_is_a_long_run_of_blanks_for_each_of_them(self):
        self.check(self.attempt({"a.fa": b">0" + b" " * 50_000_000 + b"\nACGT\n"}, 10**7, 1),
                   ["ACGT"], 1)

    def test_paths_keeps_to_the_manuals_figure_though_no_neighbours_share_a_process(self):
        for path_length, steps_a_node in [(1, 1), (100, 1), (10**9, 2)]:
            with self.subTest(path_length):
                result = programs.run([*programs.launcher(2), programs.program("paths-memory"),
                                       1_100_000, path_length, 1])
                self.assertLessEqual(int(result.stdout), 60 + 32 * steps_a_node, result.stderr)


if __name__ == "__main__":
    unittest.main()
