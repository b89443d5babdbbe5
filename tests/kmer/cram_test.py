"""CRAM is counted only with the very sequences that it was written with."""

import hashlib
import os
import pathlib
import random
import tarfile
import unittest

from harness import KMER, KmerTest
from programs import launcher
from reads import random_bases


def as_fasta(sequences):
    return "".join(f">{name}\n{bases}\n" for name, bases in sequences.items())


class References(KmerTest):
    """The scaffolds are so small that they share slices, which then have no MD5 of their own."""

    def setUp(self):
        super().setUp()
        rng = random.Random(6)
        self.variables = {"REF_PATH": f"{self.directory}/md5/%2s/%s", "REF_CACHE": ""}
        self.genome = {f"s{number}": random_bases(rng, 300) for number in range(40)}
        self.write("genome.fa", as_fasta(self.genome))
        self.write("in.sam", "".join(
            [f"@SQ\tSN:{name}\tLN:300\n" for name in self.genome]
            + [f"r\t0\t{name}\t{at + 1}\t60\t100M\t*\t0\t0\t{bases[at:at + 100]}\t*\n"
               for name, bases in self.genome.items() for at in (0, 100, 200)]))
        self.make_cram("in.cram")
        self.kmer("count", "in.sam", "--sorted", "--dump", "expected")
        last = self.genome["s39"]
        self.wrong = ["N" * 300, last[:250], last[:150] + "AC"[last[150] == "A"] + last[151:]]

    def make_cram(self, name, *options):
        self.succeed(["samtools", "view", "-T", self.directory / "genome.fa", *options, "-o", name,
                      "in.sam"], variables=self.variables)
        (self.directory / "genome.fa.fai").unlink()

    def count(self, *arguments):
        return self.attempt([*launcher(3), KMER, "count", "--sorted", "--dump", "dump", *arguments],
                            variables=self.variables)

    def check(self, *arguments):
        result = self.count(*arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_same_lines(self.read("dump"), self.read("expected"))

    def test_without_a_search_path_the_header_leads_to_the_reference(self):
        self.variables = {"REF_PATH": "", "REF_CACHE": ""}
        self.check("in.cram")

    def test_a_copy_as_cram_or_as_sorted_bam_is_refused(self):
        self.succeed(["samtools", "sort", "-n", "-o", "in.bam", "in.sam"], variables=self.variables)
        for pair in (("in.sam", "in.cram"), ("in.cram", "in.bam")):
            self.assert_one_error(self.count(*pair), f"{pair[0]} is given twice")

    def test_another_sequence_is_refused_in_the_given_file_and_in_that_of_the_header(self):
        for name, flags in [("other.fa", ["--reference", "other.fa"]), ("genome.fa", [])]:
            for wrong in self.wrong:
                self.write(name, as_fasta(self.genome | {"s39": wrong}))
                self.assert_one_error(self.count("in.cram", *flags), f"s39 in .*{name} is not the")
                (self.directory / f"{name}.fai").unlink()

    def test_a_checkpoint_from_before_references_were_checked_is_not_trusted(self):
        """Commit 40e7e104 saved it, with a reference that differs in five bases."""
        archive = pathlib.Path(__file__).with_name("checkpoint-of-a-wrong-reference.tar.gz")
        with tarfile.open(archive) as tar:
            tar.extractall(self.directory)

        def unitigs(*flags):
            result = self.succeed([*launcher(3), KMER, "unitigs", "in.cram", "--min-count", "1",
                                   "--reference", "genome.fa", "-o", "out.fa", "--histo", "histo",
                                   *flags], variables=self.variables)
            return self.read("out.fa"), self.read("histo"), "without counting" in result.stderr

        graph, histogram, _ = unitigs()
        self.assertEqual(unitigs("--checkpoint", "saved"), (graph, histogram, False))
        self.assertEqual(unitigs("--checkpoint", "saved"), (graph, histogram, True))

    def test_files_that_are_named_by_their_md5_come_before_the_header_and_are_checked(self):
        for bases in self.genome.values():
            md5 = hashlib.md5(bases.encode()).hexdigest()
            (self.directory / "md5" / md5[:2]).mkdir(parents=True, exist_ok=True)
            last = self.write(f"md5/{md5[:2]}/{md5[2:]}", bases)
        self.write("genome.fa", as_fasta(self.genome | {"s39": self.wrong[0]}))
        self.check("in.cram")
        self.write(last, self.wrong[2])
        self.assert_one_error(self.count("in.cram"), "s39 in .*md5/.*its MD5 is")
        (self.directory / "md5").rename(self.directory / "a:b")
        self.write("genome.fa", as_fasta(self.genome))
        for self.variables in ({"REF_PATH": "none:a::b/%2s/%s", "REF_CACHE": ""},
                               {"REF_PATH": "none", "REF_CACHE": "./a:b/%2s/%s"}):
            self.assert_one_error(self.count("in.cram"), "s39 in .*a:b/.*its MD5 is")

    def test_the_same_sequences_may_be_saved_in_any_way(self):
        folded = {name: f"{bases[:170].lower()}\n{bases[170:]}"
                  for name, bases in reversed(self.genome.items())}
        self.write("other.fa", as_fasta({"extra": "ACGT"} | folded).replace("\n", "\r\n"))
        self.check("in.cram", "--reference", "other.fa")

    def test_a_file_that_holds_its_own_bases_needs_no_reference(self):
        for option in ("no_ref", "embed_ref"):
            self.make_cram(f"{option}.cram", "-O", f"cram,{option}")
        self.write("genome.fa", as_fasta(self.genome | {"s20": self.wrong[1]}))
        for option in ("no_ref", "embed_ref"):
            self.check(f"{option}.cram")
        (self.directory / "genome.fa").unlink()
        for option in ("no_ref", "embed_ref"):
            self.check(f"{option}.cram")

    def test_an_index_is_never_written_where_others_may_read_it(self):
        """Whoever writes it in place follows the link."""
        index = self.directory / "genome.fa.fai"
        for flags in (["--reference", "genome.fa"], []):
            os.symlink("written-in-place", index)
            before = self.files()
            self.check("in.cram", *flags)
            self.assertEqual(self.files(), before | {"dump"})
            self.assertEqual(len(index.read_text().splitlines()), 40)
            index.unlink()


if __name__ == "__main__":
    unittest.main()
