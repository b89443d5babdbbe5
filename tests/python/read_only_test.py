"""A directory of any format opens from C++, Python and relay-kmer, though nothing may write to it.

See ../state/formats/README.md.
"""

import ctypes
import pathlib
import sys
import unittest

from programs import launcher, program, run, skip_case, temporary_folder
from stored_formats import FORMATS, format_of, unpack

SCRIPTS = pathlib.Path(__file__).parents[1] / "state" / "formats"
PYTHON = [sys.executable, "-B"]
SUM = """
import relay, sys
results = relay.Results(sys.argv[1], allows_half_a_phase=True)
print(sum(len(keys) for keys, _ in results.open(int(sys.argv[2]))))
"""


def obey_permissions():
    """Even as root, from the next exec on."""
    capbset_drop, dac_override = 24, 1
    ctypes.CDLL(None).prctl(capbset_drop, ctypes.c_ulong(dac_override), 0, 0, 0)


class ReadOnly(unittest.TestCase):
    def unpack(self, number, kind="format"):
        folder = unpack(self, number, kind)
        for path in [folder, *folder.rglob("*")]:
            self.addCleanup(path.chmod, path.stat().st_mode)
            path.chmod(path.stat().st_mode & ~0o222)
        if run(["test", "-w", folder], preexec_fn=obey_permissions).returncode == 0:
            skip_case(self, "it can't give up the right to write")
        return folder

    def succeed(self, *command, **variables):
        result = run(command, variables, preexec_fn=obey_permissions)
        self.assertEqual(result.returncode, 0, result)
        return result

    def right_entries(self, *command, **variables):
        lines = self.succeed(*launcher(2), *command, **variables).stdout.splitlines()
        return sum(int(line[6:]) for line in lines if line.startswith("right "))

    def test_cpp_restores_and_reads(self):
        for number in FORMATS:
            with self.subTest(format=number):
                whole = self.unpack(number) / "whole"
                trust = {"TRUST_OLD_STRUCTS": "1"} if number <= 2 else {}
                self.assertEqual(
                    self.right_entries("--resume=3", program("state-formats"), whole, 3, **trust),
                    5 * 60)
                read = self.succeed(program("results-program"), "words", whole, 1,
                                    *["trust"] * len(trust))
                self.assertEqual(len(read.stdout.splitlines()), 60)

    def test_python_restores_and_reads(self):
        for number in FORMATS:
            with self.subTest(format=number):
                counters = self.unpack(number, "python") / "counters"
                self.assertEqual(
                    self.right_entries("--resume=2", *PYTHON, SCRIPTS / "counters.py", counters, 2),
                    12 * 40)
                if number >= 3:
                    self.assertEqual(self.succeed(*PYTHON, "-c", SUM, counters, 6).stdout, "40\n")

    def test_relay_kmer_goes_on(self):
        for number, kind in [*((number, "format") for number in FORMATS), (4, "packed")]:
            with self.subTest(format=number, kind=kind):
                folder, graph = self.unpack(number, kind), temporary_folder(self) / "graph.fa"
                said = self.succeed(*launcher(2), program("relay-kmer"), "unitigs",
                                    folder / "reads.fa", "-k", 21, "--min-count", 2, "--checkpoint",
                                    folder / "kmer", "--trust-old-checkpoint", "-o", graph).stderr
                self.assertIn("without counting", said)
                self.assertEqual(graph.read_text().count(">"),
                                 (folder / "unitigs.fa").read_text().count(">"))

    def test_format_6_is_read_and_restored(self):
        half = self.unpack(6, "python") / "half"
        self.assertEqual(format_of(half), 6)
        self.assertEqual(self.succeed(*PYTHON, "-c", SUM, half, 0).stdout, "60\n")
        self.succeed(*launcher(2), "--checkpoint-dir", half, "--resume", *PYTHON,
                     SCRIPTS / "half.py", "restores")
        for folder in half, self.unpack(6, "half") / "stages":
            self.assertIn("verified", self.succeed(program("relay"), "inspect", folder).stdout)

    def test_and_python_goes_on_from_it_where_it_may_write(self):
        lines = self.succeed(*launcher(2), "--checkpoint-dir", unpack(self, 6, "python") / "half",
                             "--resume", *PYTHON, SCRIPTS / "half.py").stdout.splitlines()
        self.assertLess(sum(int(line.removeprefix("made ")) for line in lines), 50)


if __name__ == "__main__":
    unittest.main()
