"""An output holds what its name says: gzip for .gz, and standard output for -. Or it is refused."""

import gzip
import json
import os
import random
import signal
import subprocess
import unittest

import reference
from errors_test import ErrorTest
from harness import KMER
from programs import finish, launcher, program
from reads import fasta, fastq, random_bases


class NameTest(ErrorTest):
    def setUp(self):
        super().setUp()
        rng = random.Random(8)
        self.reads = [random_bases(rng, 150) for _ in range(400)] * 2
        self.write("in.fa", fasta(self.reads))
        self.dump = reference.dump(reference.count(self.reads, 31))


class Gzip(NameTest):
    def unpacked(self, *names):
        """The gzip program refuses an empty file, which Python's module accepts."""
        return self.succeed(["gzip", "-dc", *names]).stdout

    def parts_of(self, name):
        return [part["file"] for part in json.loads(self.read(name + ".manifest"))["parts"]]

    def test_every_output_unpacks_to_the_plain_one(self):
        for words in ("count --histo h.txt", "count --plot p.svg", "unitigs --min-count 2 -o u.fa",
                      "unitigs --min-count 2 -o u.gfa"):
            with self.subTest(words):
                self.kmer(*words.split(), "in.fa")
                self.kmer(*f"{words}.gz".split(), "in.fa", shape=(5, 2))
                name = words.split()[-1]
                self.assertEqual(self.unpacked(name + ".gz"), self.read(name))

    def test_a_dump_from_many_processes_and_after_a_loss(self):
        for shape, *flags in ([(1, 1)], [(6, 3)], [(3, 1), "--updates"],
                              [(4, 2), "--kill", "0@writing"]):
            with self.subTest(shape=shape, flags=flags):
                self.kmer("count", "in.fa", "--dump", "d.GZ", *flags, shape=shape)
                self.assert_same_lines(self.unpacked("d.GZ"), self.dump)
                self.assertLess((self.directory / "d.GZ").stat().st_size, len(self.dump) / 2)

    def test_a_graph_of_many_members(self):
        self.write("genome.fa", fasta([random_bases(random.Random(1), 700_000)]))
        for name in ("u.fa", "u.fa.gz"):
            self.kmer("unitigs", "--min-count", 1, "genome.fa", "-o", name)
        self.assertTrue(self.unpacked("u.fa.gz") == self.read("u.fa"))

    def test_each_part_is_gzipped_and_older_parts_go(self):
        for _ in range(2):
            self.kmer("count", "in.fa", "--dump", "d.gz", "--parts")
        parts = self.parts_of("d.gz")
        self.assert_same_lines(self.unpacked(*parts), self.dump)
        self.assertEqual(self.files(), {"in.fa", "d.gz.manifest", *parts})

    def test_an_empty_result_is_gzip_too(self):
        self.write("short.fa", ">a\nACGT\n")
        self.kmer("count", "-k", 31, "short.fa", "--dump", "d.gz", "--histo", "h.gz")
        self.kmer("unitigs", "--min-count", 2, "-k", 31, "short.fa", "-o", "u.fa.gz", "--parts")
        self.assertEqual(self.unpacked("d.gz", "h.gz", *self.parts_of("u.fa.gz")), "")

    def test_a_run_replaces_its_own_earlier_outputs_but_no_gzipped_reads(self):
        packed = gzip.compress(fastq(self.reads).encode())
        for words in ("count --histo h.gz", "count --dump d.gz", "unitigs --min-count 2 -o u.fa.gz",
                      "unitigs --min-count 2 -o u.gfa.gz"):
            for _ in range(2):
                self.kmer(*words.split(), "in.fa")
            for content in (packed, packed[:20], gzip.compress(b"") + packed, gzip.compress(packed),
                            gzip.compress(fasta(self.reads).encode())):
                self.write(words.split()[-1], content)
                self.refuses("looks like reads", *words.split(), "in.fa", shape=(1, 1))


class StandardOutput(NameTest):
    def test_every_output_can_be_printed_and_leaves_no_file(self):
        for words, name in (("count --histo", "h"), ("count --plot", "p"),
                            ("unitigs --min-count 2 -o", "u.fa"),
                            ("unitigs --min-count 2 --format gfa -o", "u.gfa")):
            with self.subTest(words):
                self.kmer(*words.split(), name, "in.fa")
                before = self.files()
                result = self.succeed([*launcher(5, 2), KMER, *words.split(), "-", "in.fa"],
                                      variables={"TMPDIR": str(self.directory)})
                self.assertEqual(result.stdout, self.read(name))
                self.assertEqual(self.files(), before)

    def test_a_dump_is_printed_once_whoever_dies_before(self):
        for drill in ("0@counting", "0@writing", "0@publishing", "2@publishing"):
            with self.subTest(drill):
                result = self.kmer("count", "in.fa", "--dump", "-", "--histo", "h", "--kill", drill)
                self.assertIn("lost rank", result.stderr)
                self.assert_same_lines(result.stdout, self.dump)

    def kill_while_printing(self, rank):
        """The dump is larger than a pipe, so rank 0 waits in the middle of it."""
        script = 'echo $$ >pid$RELAY_RANK; exec "$@"'
        with self.started([*launcher(3), "sh", "-c", script, "sh", KMER, "count", "in.fa",
                           "--dump", "-"], stdout=subprocess.PIPE) as job:
            first = os.read(job.stdout.fileno(), 1).decode()
            os.kill(int(self.read(f"pid{rank}")), signal.SIGKILL)
            result = finish(job)
        result.stdout = first + result.stdout
        return result

    def test_nothing_is_printed_again_if_another_dies_meanwhile(self):
        result = self.kill_while_printing(rank=1)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_same_lines(result.stdout, self.dump)

    def test_the_job_fails_if_the_printer_dies(self):
        result = self.kill_while_printing(rank=0)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("lost while it wrote to standard output", result.stderr)
        self.assertLess(len(result.stdout), len(self.dump))

    def test_a_failed_write_is_an_error(self):
        with open("/dev/full", "w") as full:
            self.refuses("cannot write standard output", "count", "in.fa", "--histo", "-",
                         stdout=full)

    def test_bad_input_prints_nothing(self):
        self.write("cut.fq", fastq(self.reads)[:-9])
        result = self.attempt([*launcher(3), KMER, "count", "cut.fq", "--dump", "-"])
        self.assertEqual((result.returncode, result.stdout), (1, ""))

    def test_what_can_not_go_there(self):
        self.refuses("only one output", "count", "in.fa", "--histo", "-", "--dump", "-")
        self.refuses("--parts can't", "count", "in.fa", "--dump", "-", "--parts")
        self.refuses("--checkpoint can't", "unitigs", "--min-count", 2, "in.fa", "-o", "u.fa",
                     "--checkpoint", "-")
        for url in ("s3://bucket/graph", "s3:/bucket/graph"):
            self.refuses("--checkpoint: .* is an address", "unitigs", "--min-count", 2, "in.fa",
                         "-o", "u.fa", "--checkpoint", url)

    def test_it_may_be_neither_an_input_nor_another_output(self):
        for name in ("in.fa", "d"):
            with open(self.directory / name, "a") as target:
                self.refuses("would overwrite", "count", "in.fa", "--histo", "-", "--dump", "d",
                             stdout=target)

    def test_the_version_is_that_of_the_launcher(self):
        version = self.succeed([program("relay"), "--version"]).stdout.split()[1]
        for words in ([], ["count"]):
            self.assertEqual(self.succeed([KMER, *words, "--version"]).stdout,
                             f"relay-kmer {version}\n")
        self.succeed([KMER, "--version"], variables={"RANK": "1", "WORLD_SIZE": "2"})


class OtherFormats(NameTest):
    def test_the_name_of_another_format_is_refused(self):
        names = ("x.kff.gz", "x.jf", "x.txt.zst", "x.bz2", "x.gz.gz", "x.csv",
                 "x.png", "x.fa", "x.fq.gz", "x.gfa")
        for flag, of_other_outputs in (("--dump", "x.svg"), ("--histo", "x.svg x.kff x.KFF"),
                                       ("--plot", "x.txt x.kff x.KFF")):
            for name in (*names, *of_other_outputs.split()):
                with self.subTest(flag=flag, name=name):
                    self.refuses(f"{flag}: {name} is named as a", "count", "in.fa", flag, name,
                                 "--force", shape=(1, 1))

    def test_a_graph_has_the_format_of_its_name(self):
        for name in ("u.gz", "u.fa.zst", "u.fastg"):
            self.refuses("must end in .fa", "unitigs", "--min-count", 2, "in.fa", "-o", name)
        self.refuses("no name for --format gfa", "unitigs", "--min-count", 2, "in.fa", "-o", "u.fa",
                     "--format", "gfa")

    def test_a_name_of_no_format_gets_plain_text(self):
        (self.directory / "old.kff").mkdir()
        for name in ("sample.k31", "kff", "x.gz.counts", "old.kff/x", "./-"):
            self.kmer("count", "in.fa", "--dump", name)
            self.assert_same_lines(self.read(name), self.dump)


if __name__ == "__main__":
    unittest.main()
