"""A checkpoint of any release gives the graph that it saved. See ../state/formats/README.md."""

import unittest

from harness import KMER, KmerTest
from programs import launcher
from stored_formats import FORMATS, unpack

COMPLEMENT = str.maketrans("ACGT", "TGCA")


def sequences_of(path):
    lines = [line for line in path.read_text().splitlines() if not line.startswith(">")]
    return sorted(min(line, line.translate(COMPLEMENT)[::-1]) for line in lines)


class EveryFormat(KmerTest):
    @staticmethod
    def unitigs(folder, k=21):
        return ["unitigs", folder / "reads.fa", "-k", k, "--min-count", 2,
                "--checkpoint", folder / "kmer", "-o", folder / "again.fa"]

    def test_the_graph_is_restored(self):
        for number, kind in [*((number, "format") for number in FORMATS), (4, "packed")]:
            with self.subTest(format=number, kind=kind):
                folder = unpack(self, number, kind)
                command = self.unitigs(folder)
                if number == 1:
                    self.assert_one_error(self.attempt([*launcher(2), KMER, *command]),
                                          "first format.*--trust-old-checkpoint")
                    self.assertFalse((folder / "again.fa").exists())
                    command.append("--trust-old-checkpoint")
                self.assertIn("without counting", self.kmer(*command).stderr)
                self.assertGreater(len(sequences_of(folder / "unitigs.fa")), 1)
                self.assertEqual(sequences_of(folder / "again.fa"),
                                 sequences_of(folder / "unitigs.fa"))

    def test_but_not_for_other_reads_or_another_k(self):
        for number in FORMATS:
            with self.subTest(format=number):
                folder = unpack(self, number)
                command = [*launcher(2), KMER]
                self.assert_one_error(self.attempt([*command, *self.unitigs(folder, k=23)]),
                                      "another -k")
                reads = folder / "reads.fa"
                reads.write_text(reads.read_text().replace("A", "C", 1))
                self.assert_one_error(self.attempt([*command, *self.unitigs(folder),
                                                    "--trust-old-checkpoint"]), "other reads")


if __name__ == "__main__":
    unittest.main()
