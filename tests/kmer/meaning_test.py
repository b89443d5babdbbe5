"""Input that would give a wrong or useless result is read as it was meant, or is refused."""

import gzip
import os
import random
import unittest

import reference
from errors_test import ErrorTest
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
        self.kmer("unitigs", "rna.fa", "rna.gz", "-o", "of-rna.gfa")
        self.kmer("unitigs", "reads.fa", "-o", "of-dna.gfa")
        self.assertEqual(self.read("of-rna.gfa"), self.read("of-dna.gfa"))


class RepeatedInput(MeaningTest):
    def test_a_file_is_refused_by_any_second_path_and_as_a_copy(self):
        (self.directory / "soft").symlink_to("reads.fa")
        os.link(self.directory / "reads.fa", self.directory / "hard")
        self.write("copy", self.read("reads.fa"))
        self.write("other.fa", fasta([self.genome]))
        for name in ("reads.fa", "./reads.fa", self.directory / "reads.fa", "soft", "hard", "copy"):
            for words in ("count --histo h", "unitigs -o u.fa"):
                with self.subTest(name=name, words=words):
                    self.refuses("reads.fa is given twice", *words.split(), "reads.fa", "other.fa",
                                 name)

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
    REFUSAL = "default --min-count 2 would drop .*Give --min-count 1"

    def test_the_default_stops_at_an_assembly_unless_the_flag_is_given(self):
        self.write("genome.fa", fasta([self.genome]))
        self.refuses(self.REFUSAL, "unitigs", "-q", "genome.fa", "-o", "u.fa", "--histo", "h")
        self.kmer("unitigs", "genome.fa", "-o", "u.fa", "--min-count", 2)
        self.assertEqual(self.read("u.fa"), "")
        self.kmer("unitigs", "genome.fa", "-o", "u.fa", "--min-count", 1)
        self.assertIn(reference.canonical(self.genome), self.read("u.fa"))

    def test_it_stops_if_more_than_half_of_all_kmers_would_go(self):
        repeats = [random_bases(self.rng, 130)] * 2
        self.kmer("unitigs", self.write("in.fa", fasta([*repeats, self.genome[:230]])),
                  "-o", "u.fa")
        self.refuses(self.REFUSAL, "unitigs",
                     self.write("in.fa", fasta([*repeats, self.genome[:231]])), "-o", "u.fa")

    def test_reads_pass_though_most_of_their_distinct_kmers_are_errors(self):
        counts = list(reference.count(self.reads, 31).values())
        self.assertGreater(counts.count(1), 0.7 * len(counts))
        self.kmer("unitigs", "reads.fa", "-o", "u.fa")

    def test_a_checkpoint_does_not_get_round_it(self):
        words = ["unitigs", self.write("genome.fa", fasta([self.genome])), "-o", "u.fa",
                 "--checkpoint", "saved"]
        self.kmer(*words, "--min-count", 2)
        self.refuses(self.REFUSAL, *words)


if __name__ == "__main__":
    unittest.main()
