"""Whichever descriptor or allocation ReadSlices is refused, it never blames or misreads a file."""

import bz2
import gzip
import lzma
import random
import re
import shutil
import subprocess
import unittest

import programs
from libraries_test import draw_reads, fasta, fastq

# htslib and libarchive may crash for want of memory, which costs only that process too.
LACK = re.compile("lacks: |died of signal")


class Reads(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)
        self.reads = [read for read in draw_reads(20, 100) if read]

    def make(self, name, content, *command):
        if command and not shutil.which(command[0]):
            programs.skip_case(self, f"needs {command[0]}")
        if command:
            content = subprocess.run(command, input=content, check=True, capture_output=True,
                                     cwd=self.folder).stdout
        (self.folder / name).write_bytes(content)
        return name

    def check(self, *files):
        for kind in ("descriptor", "allocation"):
            for how in ("once", "lasting"):
                with self.subTest(files=files, kind=kind, how=how):
                    ran = programs.run([programs.program("refused-reader"), kind, how, *files],
                                       {"REF_PATH": ""}, 500, cwd=self.folder)
                    *tries, calm = ran.stdout.splitlines()
                    if "need a build with" in calm:
                        programs.skip_case(self, calm)
                    self.assertRegex(calm, "^read ")
                    self.assertGreater(len(tries), 2)
                    self.assertEqual({line for line in tries if not LACK.match(line)} - {calm},
                                     set())

    def test_text(self):
        self.check(self.make("a.fq", fastq(self.reads)))
        self.check(self.make("a.gz", gzip.compress(fasta(self.reads))))
        self.check(self.make("a.xz", lzma.compress(fasta(self.reads), preset=0)))
        self.check(self.make("a.bz2", bz2.compress(fasta(self.reads), 1)))
        self.check(self.make("a.zst", fasta(self.reads), "zstd"))
        self.check(self.make("a.lz4", fasta(self.reads), "lz4", "-B4"))

    def test_alignments(self):
        genome = "".join(random.Random(3).choices("ACGT", k=300))
        self.make("genome.fa", fasta([genome]))
        sam = "@SQ\tSN:0\tLN:300\n" + "".join(
            f"r{at}\t0\t0\t{at + 1}\t60\t100M\t*\t0\t0\t{genome[at:at + 100]}\t*\n"
            for at in (0, 100))
        view = ["samtools", "view", "--no-PG", "-T", self.folder / "genome.fa", "-O"]
        self.check(self.make("a.sam", sam.encode()))
        self.check(self.make("a.bam", sam.encode(), *view, "bam"))
        cram = self.make("a.cram", sam.encode(), *view, "cram")
        self.check(cram, "genome.fa")
        self.check(cram)

    def test_bam_that_is_cut(self):
        many = [read for read in draw_reads(9000, 200) if read]
        self.check(self.make("a.bam", fastq(many), "samtools", "import", "-0", "-", "-O", "bam"))


if __name__ == "__main__":
    unittest.main()
