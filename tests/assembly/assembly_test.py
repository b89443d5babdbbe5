"""examples/assembly/ against a serial model, also while processes are killed."""

import gzip
import itertools
import random
import re
import subprocess
import unittest

import programs

# 100,000 Illumina reads of honey bee viruses, from Debian's gasic-examples.
REAL_READS = "/usr/share/doc/gasic/examples/reads/SRR059298_subset.fastq.gz"
STAGES = ["filing runs", "counting", "listing reads", "removing tips", "building contigs"]


def other_strand(bases):
    return bases[::-1].translate(str.maketrans("ACGT", "TGCA"))


def draw_bases(draw, length):
    return "".join(draw.choices("ACGT", k=length))


def sequence(draw, genome, count):
    """Reads of both strands, some with errors and N."""
    for _ in range(count):
        start = draw.randrange(len(genome))
        read = list(genome[start:start + draw.randrange(20, 200)])
        for _ in range(draw.randrange(3)):
            read[draw.randrange(len(read))] = draw.choice("ACGTN")
        yield other_strand("".join(read)) if draw.random() < 0.5 else "".join(read)


def awkward_reads(draw):
    """Tips around the longest, a bubble, cycles, a hairpin and runs of one base."""
    trunk, ring, arm = draw_bases(draw, 2000), draw_bases(draw, 300), draw_bases(draw, 80)
    reads = [trunk, ring + ring[:31], arm + other_strand(arm), "A" * 90, "AC" * 60, "AT" * 60,
             trunk[1500:1560] + "ACGT" + trunk[1561:1620], trunk[:31], "", "N" * 40]
    for place, length in zip(itertools.count(100, 150), [1, 2, 30, 60, 61, 62, 63, 64]):
        reads.append(trunk[place:place + 40] + draw_bases(draw, length))
    return reads * 3


class AssemblyTest(unittest.TestCase):
    def setUp(self):
        self.folder = programs.temporary_folder(self)

    def write(self, reads, name="reads.fa"):
        (self.folder / name).write_text("".join(f">read\n{read}\n" for read in reads))
        return name

    def modelled(self, reads):
        return subprocess.run([programs.program("assembly-model")], text=True, check=True,
                              input="".join(read + "\n" for read in reads),
                              capture_output=True).stdout.strip()

    def attempt(self, shape, *command):
        return programs.run([*programs.launcher(*shape), *command], cwd=self.folder)

    def drill(self, shape, path, expected, kills=(), flags=()):
        result = self.attempt(shape, *flags, programs.program("assembly-drill"), *kills, "--", path)
        self.assertEqual(re.findall(r"^result .*", result.stdout, re.M), [expected], result.stderr)
        return result


class Shapes(AssemblyTest):
    def test_awkward_shapes_in_a_job_of_any_size(self):
        reads = awkward_reads(random.Random(1))
        expected = self.modelled(reads)
        for shape in [(1, 1), (5, 2)]:
            self.assertEqual(self.drill(shape, self.write(reads), expected).returncode, 0)

    def test_the_program_writes_the_genome_without_its_tip(self):
        genome = draw_bases(random.Random(2), 5000)
        tip = genome[2000:2100] + other_strand(genome[2100]) + "ACGT"
        result = self.attempt((3, 1), programs.program("assemble"), "contigs.fa",
                              self.write([genome, tip] * 3))
        self.assertEqual(result.stdout.splitlines(), STAGES, result.stderr)
        _, contig = (self.folder / "contigs.fa").read_text().split()
        self.assertIn(contig, [genome, other_strand(genome)])

    def test_the_program_overwrites_only_contigs(self):
        genome = draw_bases(random.Random(2), 500)
        reads = self.write([genome] * 3)
        before = (self.folder / reads).read_bytes()
        (self.folder / "more.fa").write_bytes(before)
        for names in [("more.fa", reads), (reads, reads)]:
            result = self.attempt((2, 1), programs.program("assemble"), *names)
            self.assertIn("would overwrite", result.stderr)
            self.assertEqual((self.folder / names[0]).read_bytes(), before)
        for _ in range(2):
            result = self.attempt((2, 1), programs.program("assemble"), "contigs.fa", reads)
            self.assertEqual(result.returncode, 0, result.stderr)

    def test_a_new_job_goes_on_only_with_the_same_reads(self):
        reads = awkward_reads(random.Random(3))
        expected = self.modelled(reads)
        flags = ["--checkpoint-dir", "commits", "--resume=any"]
        self.drill((3, 3), self.write(reads), expected, flags=flags)
        self.assertNotIn("counting", self.drill((2, 1), "reads.fa", expected, flags=flags).stdout)
        other = self.attempt((2, 1), *flags, programs.program("assemble"), "contigs.fa",
                             self.write(reads[1:]))
        self.assertIn("the checkpoint is of other reads", other.stderr)
        self.assertFalse((self.folder / "contigs.fa").exists())


class Kills(AssemblyTest):
    def test_a_kill_in_each_stage(self):
        draw = random.Random(4)
        reads = [*sequence(draw, draw_bases(draw, 30000), 8000), *awkward_reads(draw)]
        expected = self.modelled(reads)
        calm = self.drill((4, 4), self.write(reads), expected).stdout
        allocations = [int(re.search(rf"ended: {stage}: (\d+)", calm)[1]) for stage in STAGES]

        # At its first allocation, no stage can have been committed, so each begins twice.
        early = self.drill((4, 4), "reads.fa", expected, [1] * 5, ["--restart"]).stdout
        for number, stage in enumerate(STAGES):
            self.assertIn(f"begun: {stage}: in generation {number + 1}", early)
        for share, shape, flags in [(0.5, (4, 4), ["--restart"]), (0.1, (8, 4), [])]:
            with self.subTest(share=share):
                kills = [1 + int(share * count) for count in allocations]
                output = self.drill(shape, "reads.fa", expected, kills, flags).stdout
                self.assertIn("begun: checking: in generation 5", output)


class RealReads(AssemblyTest):
    def test_gzipped_illumina_reads_through_a_kill_in_each_stage(self):
        with gzip.open(REAL_READS, "rt") as file:
            reads = file.read().splitlines()[1::4]
        result = self.drill((4, 4), REAL_READS, self.modelled(reads), [10] * 5, ["--restart"])
        self.assertIn("begun: checking: in generation 5", result.stdout)


if __name__ == "__main__":
    unittest.main()
