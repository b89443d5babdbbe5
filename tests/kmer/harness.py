"""Runs relay-kmer, from the directory that RELAY_BIN names, in a fresh directory for each test."""

import contextlib
import json
import os
import pathlib
import subprocess
import tempfile
import unittest

TIMEOUT_S = 240
RELAY = str(pathlib.Path(os.environ["RELAY_BIN"], "relay").resolve())
KMER = str(pathlib.Path(os.environ["RELAY_BIN"], "relay-kmer").resolve())
# 100,000 Illumina reads of honey bee viruses, from Debian's gasic-examples.
REAL_READS = "/usr/share/doc/gasic/examples/reads/SRR059298_subset.fastq.gz"


def launcher(processes, nodes=1):
    return [RELAY, "run", "-n", processes, "--emulate-nodes", nodes]


def fasta(reads, width=None):
    return "".join(f">read {n}\n{wrap(read, width)}\n" for n, read in enumerate(reads))


def fastq(reads, width=None, quality="I"):
    """`quality` is repeated to the length of each read."""
    return "".join(
        f"@read {n}\n{wrap(read, width)}\n+\n{wrap((quality * len(read))[:len(read)], width)}\n"
        for n, read in enumerate(reads))


def wrap(text, width):
    return "\n".join(text[at:at + width] for at in range(0, len(text), width)) if width else text


def random_bases(rng, length):
    return "".join(rng.choices("ACGT", k=length))


def sequence_with_errors(rng, genome, coverage, length, error_rate):
    reads = []
    for _ in range(len(genome) * coverage // length):
        start = rng.randrange(len(genome) - length + 1)
        reads.append("".join(rng.choice("ACGT") if rng.random() < error_rate else base
                             for base in genome[start:start + length]))
    return reads


class KmerTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = pathlib.Path(directory.name)

    def write(self, name, content):
        data = content.encode() if isinstance(content, str) else content
        (self.directory / name).write_bytes(data)
        return name

    def read(self, name):
        return (self.directory / name).read_text()

    def read_parts(self, name):
        """Joins the parts that the manifest lists, and checks their sizes."""
        parts = json.loads(self.read(name + ".manifest"))["parts"]
        texts = [self.read(part["file"]) for part in parts]
        self.assertEqual([len(text) for text in texts], [part["bytes"] for part in parts])
        return "".join(texts)

    def files(self):
        return {path.name for path in self.directory.iterdir()}

    @contextlib.contextmanager
    def started(self, command, **options):
        """Kills the command if it outlasts the block."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "cwd": self.directory,
                   **options}
        with subprocess.Popen([str(word) for word in command], text=True, **options) as process:
            try:
                yield process
            finally:
                process.kill()

    @staticmethod
    def finish(process):
        stdout, stderr = process.communicate(timeout=TIMEOUT_S)
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def attempt(self, command, **options):
        with self.started(command, **options) as process:
            return self.finish(process)

    def succeed(self, command, **options):
        result = self.attempt(command, **options)
        self.assertEqual(result.returncode, 0, f"{result.args}\n{result.stderr}")
        return result

    def kmer(self, *arguments, shape=(3, 1)):
        """`shape` is (processes, nodes)."""
        return self.succeed([*launcher(*shape), KMER, *arguments])

    def assert_same(self, actual, expected):
        """For long lists, on which assertEqual would spend minutes to find the difference."""
        if actual != expected:
            self.fail(f"{len(actual)} entries for {len(expected)}. "
                      f"Extra: {sorted(set(actual) - set(expected))[:3]}. "
                      f"Missing: {sorted(set(expected) - set(actual))[:3]}")

    def assert_same_lines(self, actual, expected):
        self.assert_same(sorted(actual.splitlines()), sorted(expected.splitlines()))

    def assert_one_error(self, result, pattern):
        """The launcher adds a line of its own, on how the processes ended."""
        lines = [line for line in result.stderr.splitlines() if not line.startswith("relay: ")]
        self.assertEqual(len(lines), 1, result.stderr)
        self.assertRegex(lines[0], "^relay-kmer: .*" + pattern)
        self.assertIn(result.returncode, (1, 2))
        self.assertNotIn("signal", result.stderr)
