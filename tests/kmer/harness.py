"""Runs relay-kmer in a fresh directory for each test."""

import json
import unittest

import programs

KMER = programs.program("relay-kmer")


class KmerTest(unittest.TestCase):
    def setUp(self):
        self.directory = programs.temporary_folder(self)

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

    def started(self, command, **options):
        return programs.started(command, cwd=self.directory, **options)

    def attempt(self, command, **options):
        return programs.run(command, cwd=self.directory, **options)

    def succeed(self, command, **options):
        result = self.attempt(command, **options)
        self.assertEqual(result.returncode, 0, f"{result.args}\n{result.stderr}")
        return result

    def kmer(self, *arguments, shape=(3, 1)):
        """`shape` is (processes, nodes)."""
        return self.succeed([*programs.launcher(*shape), KMER, *arguments])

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
