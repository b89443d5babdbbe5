"""Input that would give a wrong or useless result is read as it was meant, or is refused."""

import gzip
import os
import pathlib
import random
import tarfile
import unittest

import reference
from errors_test import ErrorTest
from harness import KMER
from programs import launcher
from reads import fasta, fastq, random_bases, sequence_with_errors


class MeaningTest(ErrorTest):
    def setUp(self):
        super().setUp()
        self.rng = random.Random(9)
        self.genome = random_bases(self.rng, 3000)
        self.reads = sequence_with_errors(self.rng, self.genome, 20, 150, 0.01)
        self.write("reads.fa", fasta(self.reads))


class Rna(MeaningTest):
    def test_u_counts_as_t_in_every_way_of_counting(self):
        rna = ["".join(self.rng.choice("UuT") if base == "T" else base for base in read)
               for read in self.reads]
        self.write("rna.fa", fasta(rna[:200], 60))
        self.write("rna.gz", gzip.compress(fastq(rna[200:]).encode()))
        for k, *flags in ([21], [45], [21, "--updates"], [45, "--updates"]):
            self.kmer("count", "-k", k, "rna.fa", "rna.gz", "--dump", "d", *flags)
            self.assert_same_lines(self.read("d"), reference.dump(reference.count(self.reads, k)))
        self.kmer("unitigs", "--min-count", 2, "rna.fa", "rna.gz", "-o", "of-rna.gfa")
        self.kmer("unitigs", "--min-count", 2, "reads.fa", "-o", "of-dna.gfa")
        self.assertEqual(self.read("of-rna.gfa"), self.read("of-dna.gfa"))

    def test_a_checkpoint_from_before_u_was_counted_opens_only_if_the_reads_have_none(self):
        """Commit bba8e21 wrote them, with `unitigs NAME.fa --checkpoint NAME`."""
        with tarfile.open(pathlib.Path(__file__).with_name("checkpoints-before-u.tar.gz")) as tar:
            tar.extractall(self.directory)
        self.refuses("built from 340 k-mers, but the reads hold 680.* U, .*Remove rna",
                     "unitigs", "--min-count", 2, "rna.fa", "--checkpoint", "rna", "-o", "u.fa")
        result = self.kmer("unitigs", "--min-count", 2, "dna.fa", "--checkpoint", "dna",
                           "-o", "u.fa")
        self.assertIn("without counting", result.stderr)
        self.kmer("unitigs", "--min-count", 2, "rna.fa", "-o", "anew.fa")
        self.assertEqual(self.read("u.fa"), self.read("anew.fa"))

    def test_a_checkpoint_of_rna_opens_on_any_shape_and_through_a_loss(self):
        rna = [read.replace("T", "U") for read in self.reads * 20] + ["ACGUN" * 9, "ACGU" * 3000]
        words = ["unitigs", "--min-count", 2, self.write("rna.fa", fasta(rna, 60)),
                 "--allow-repeats",
                 self.write("rna.gz", gzip.compress(fastq(rna).encode())), "--checkpoint", "saved"]
        self.kmer(*words, "-o", "first.fa")
        for shape, *flags in ([(1, 1)], [(7, 3)], [(4, 2), "--kill", "0@reading"],
                              [(4, 2), "--kill", "0@writing"]):
            result = self.kmer(*words, "-o", "u.fa", *flags, shape=shape)
            self.assertIn("without counting", result.stderr)
            self.assertEqual(self.read("u.fa"), self.read("first.fa"))


class RepeatedInput(MeaningTest):
    def test_a_file_is_refused_by_any_second_path_and_as_a_copy(self):
        (self.directory / "soft").symlink_to("reads.fa")
        os.link(self.directory / "reads.fa", self.directory / "hard")
        self.write("copy", self.read("reads.fa"))
        self.write("other.fa", fasta([self.genome]))
        for name in ("reads.fa", "./reads.fa", self.directory / "reads.fa", "soft", "hard", "copy"):
            for words in ("count --histo h", "unitigs --min-count 2 -o u.fa"):
                with self.subTest(name=name, words=words):
                    self.refuses("reads.fa is given twice", *words.split(), "reads.fa", "other.fa",
                                 name)

    def test_compression_does_not_hide_it(self):
        text = self.read("reads.fa").encode() * 20
        self.write("plain", text)
        self.write("fast.gz", gzip.compress(text, 1))
        self.write("members.gz", gzip.compress(text[:100]) + gzip.compress(text[100:]))
        for one, other in (("plain", "fast.gz"), ("members.gz", "plain"),
                           ("fast.gz", "members.gz")):
            for shape in ((1, 1), (4, 2)):
                with self.subTest(one=one, other=other, shape=shape):
                    self.refuses(f"{one} is given twice .{other} has the same text", "count", one,
                                 "reads.fa", other, "--histo", "h", shape=shape)
        self.kmer("count", "plain", "fast.gz", "--allow-repeats")

    def test_nor_does_another_way_to_write_the_same_reads(self):
        def written(form):
            return "".join(form(f"r{number}", read) for number, read in enumerate(self.reads))

        self.write("plain", written(lambda name, read: f">{name}\n{read}\n"))
        for form in (lambda name, read: f">{name} note\r\n{read[:9]}\r\n{read[9:].lower()}\r\n",
                     lambda name, read: f"@{name}\n{read}\n+\n{'I' * len(read)}\n",
                     lambda name, read: f"{name}\t4\t*\t0\t0\t*\t*\t0\t0\t{read}\t*\n"):
            self.refuses("plain is given twice", "count", "plain",
                         self.write("other", written(form)))
        self.kmer("count", "plain", self.write("other", self.read("plain").replace(">r99", ">s99")))

    def test_nor_does_another_order_in_any_way_of_counting(self):
        reads = [*self.reads, self.genome * 60]
        self.write("one.fa", fasta(reads))
        records = fasta(reads, 60).split(">")[1:]
        self.rng.shuffle(records)
        self.write("other.fa", ">" + ">".join(records))
        graph = "unitigs --min-count 2 -o u.fa"
        self.kmer(*graph.split(), "one.fa", "other.fa", "--checkpoint", "saved", "--allow-repeats")
        for words in ("count", "count -k 5", "count --updates", "count --updates --resume", graph,
                      graph + " --checkpoint saved"):
            for shape in ((1, 1), (5, 2)):
                with self.subTest(words=words, shape=shape):
                    self.refuses("one.fa is given twice .other.fa", *words.split(), "one.fa",
                                 "other.fa", shape=shape)
        for flags in ([], ["--updates", "--resume"]):
            for drill in ("0@reading", "0@counting"):
                result = self.attempt([*launcher(4, 4), KMER, "count", "one.fa", "other.fa", *flags,
                                       "--kill", drill])
                self.assertIn("one.fa is given twice", result.stderr)
                self.assertNotEqual(result.returncode, 0)

    def test_the_same_names_and_bases_in_other_pairs_are_other_reads(self):
        for name, reads in (("one.fa", self.reads), ("other.fa", self.reads[::-1])):
            self.write(name, fasta(reads).replace(" ", ""))
        self.kmer("count", "one.fa", "other.fa", "--dump", "d")
        self.assert_same_lines(self.read("d"), reference.dump(reference.count(self.reads * 2, 31)))

    def test_a_gzipped_file_that_only_begins_alike_is_counted_unless_it_is_cut(self):
        changed = [*self.reads[:-1], reference.flip(self.reads[-1])]
        packed = gzip.compress(fasta(changed).encode())
        self.refuses("cut.gz, record .*truncated", "count", "reads.fa",
                     self.write("cut.gz", packed[:-99]))
        self.kmer("count", "reads.fa", self.write("other.gz", packed), "--dump", "d")
        self.assert_same_lines(self.read("d"),
                               reference.dump(reference.count(self.reads + changed, 31)))

    def test_it_is_counted_twice_on_request(self):
        self.kmer("count", "reads.fa", "reads.fa", "--allow-repeats", "--dump", "d")
        self.assert_same_lines(self.read("d"), reference.dump(reference.count(self.reads * 2, 31)))

    def test_files_that_differ_only_in_the_middle_or_are_empty_are_counted(self):
        changed = [*self.reads[:200], reference.flip(self.reads[200]), *self.reads[201:]]
        names = [self.write(f"in{number}", content) for number, content in enumerate(
            [fasta(changed), "", "", gzip.compress(b""), gzip.compress(b"")])]
        self.kmer("count", "reads.fa", *names, "--dump", "d")
        self.assert_same_lines(self.read("d"),
                               reference.dump(reference.count(self.reads + changed, 31)))


class Assemblies(MeaningTest):
    REFUSAL = "unitigs needs --min-count. Give 2 or more for reads.* 1 for assemblies"

    def test_no_default_drops_the_variant_of_a_short_gene(self):
        gene = self.genome[:500]
        variant = gene[:250] + "AC"[gene[250] == "A"] + gene[251:]
        words = ["unitigs", self.write("genes.fa", fasta([gene, gene, variant])), "-o", "u.fa"]
        self.refuses(self.REFUSAL, *words)
        for min_count, unitigs in ((1, 4), (2, 1)):
            self.kmer(*words, "--min-count", min_count)
            self.assertEqual(self.read("u.fa").count(">"), unitigs)

    def test_an_assembly_is_refused_unless_the_flag_is_given(self):
        self.write("genome.fa", fasta([self.genome]))
        self.refuses(self.REFUSAL, "unitigs", "-q", "genome.fa", "-o", "u.fa", "--histo", "h")
        self.kmer("unitigs", "genome.fa", "-o", "u.fa", "--min-count", 2)
        self.assertEqual(self.read("u.fa"), "")
        self.kmer("unitigs", "genome.fa", "-o", "u.fa", "--min-count", 1)
        self.assertIn(reference.canonical(self.genome), self.read("u.fa"))


class ShortReads(MeaningTest):
    def test_the_default_k_stops_if_it_finds_no_kmer(self):
        self.write("short.fa", fasta([read[:30] for read in self.reads]))
        for words in ("count --histo h", "count --updates --dump d",
                      "unitigs --min-count 2 -o u.fa"):
            with self.subTest(words):
                self.refuses("default -k 31. Give a smaller -k", *words.split(), "short.fa")
                self.kmer(*words.split(), "short.fa", "-k", 31)
                self.assertEqual(self.read(words.split()[-1]), "")


if __name__ == "__main__":
    unittest.main()
