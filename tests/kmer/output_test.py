"""Parts and manifests, hosts that share no disk, and what a user sees."""

import contextlib
import json
import os
import pty
import shutil
import unittest
from xml.etree import ElementTree

from harness import KMER, KmerTest
from programs import finish, launcher, skip_case
from reads import REAL_READS, fasta


class Parts(KmerTest):
    def test_parts_of_a_graph_join_to_the_single_file(self):
        self.kmer("unitigs", "--min-count", 2, REAL_READS, "-o", "whole.gfa")
        self.kmer("unitigs", "--min-count", 2, REAL_READS, "-o", "out.gfa", "--parts", shape=(5, 2))
        self.assertTrue(self.read_parts("out.gfa") == self.read("whole.gfa"))
        self.assertEqual(len(self.files()), 1 + 5 + 1)

    def test_a_second_run_replaces_the_manifest(self):
        self.kmer("count", "-k", 9, REAL_READS, "--dump", "whole")
        self.kmer("count", "-k", 7, REAL_READS, "--dump", "dump", "--parts", shape=(6, 1))
        self.kmer("count", "-k", 9, REAL_READS, "--dump", "dump", "--parts", shape=(4, 1))
        self.assert_same_lines(self.read_parts("dump"), self.read("whole"))

    def test_a_second_run_removes_the_parts_that_it_has_replaced_and_no_others(self):
        self.write("in.fa", fasta(["ACGT" * 20]))
        self.write("dump.g7.part00000", "no manifest lists this")
        self.kmer("count", "in.fa", "--dump", "dump", "--parts", shape=(5, 1))
        self.kmer("count", "in.fa", "--dump", "dump", "--parts", shape=(2, 1))
        listed = {part["file"] for part in json.loads(self.read("dump.manifest"))["parts"]}
        self.assertEqual(self.files(), listed | {"in.fa", "dump.g7.part00000", "dump.manifest"})

    def test_links_to_an_older_result_elsewhere_are_replaced_and_leave_it_whole(self):
        self.write("in.fa", fasta(["ACGT" * 20]))
        older = self.directory / "older"
        older.mkdir()
        self.kmer("count", "in.fa", "--dump", "older/dump", "--parts")
        before = {path: path.read_bytes() for path in older.iterdir()}
        for path in before:
            (self.directory / path.name).symlink_to(path)
        self.kmer("count", "-k", 1, "in.fa", "--dump", "dump", "--parts")
        self.assert_same_lines(self.read_parts("dump"), "A 40\nC 40\n")
        self.assertEqual({path: path.read_bytes() for path in older.iterdir()}, before)

    def test_a_link_to_a_pipe_in_place_of_the_manifest_is_replaced(self):
        os.mkfifo(self.directory / "pipe")
        (self.directory / "dump.manifest").symlink_to("pipe")
        self.kmer("count", "-k", 1, self.write("in.fa", fasta(["AC"])), "--dump", "dump", "--parts")
        self.assert_same_lines(self.read_parts("dump"), "A 1\nC 1\n")

    def test_a_manifest_cannot_have_other_files_removed(self):
        self.write("in.fa", fasta(["ACGT" * 20]))
        self.write("notes", "mine")
        self.write("dump.g0.part00000", fasta(["ACGT"]))
        for name in ("notes", "dump.g0.part00000"):
            self.write("dump.manifest", json.dumps({"parts": [{"file": name}]}))
            self.kmer("count", "in.fa", "--dump", "dump", "--parts")
            self.assertIn(name, self.files())


class Access(KmerTest):
    def setUp(self):
        super().setUp()
        self.write("in.fa", fasta(["ACGT" * 20]))
        self.addCleanup(os.umask, os.umask(0o022))

    def modes(self):
        return {path.stat().st_mode & 0o777 for path in self.directory.glob("out*")}

    def test_a_result_keeps_the_mode_of_the_one_that_it_replaces(self):
        for flags in ((), ("--parts",)):
            count = ("count", "in.fa", "--histo", "out.histo", "--dump", "out", *flags)
            self.kmer(*count, shape=(2, 1))
            self.assertEqual(self.modes(), {0o644})
            for mode in (0o600, 0o664):
                for path in self.directory.glob("out*"):
                    path.chmod(mode)
                self.kmer(*count, shape=(4, 1))
                self.assertEqual(self.modes(), {mode})
            for path in self.directory.glob("out*"):
                path.unlink()

    def test_it_keeps_the_owner_and_the_group(self):
        try:
            os.chown(self.directory / self.write("out", ""), 1234, 2345)
        except OSError:
            skip_case(self, "files can't be given away here")
        self.kmer("count", "in.fa", "--dump", "out")
        status = (self.directory / "out").stat()
        self.assertEqual((status.st_uid, status.st_gid), (1234, 2345))

    def test_a_planted_file_gets_nothing_and_a_private_one_stays_private(self):
        self.directory.chmod(0o1777)
        out = self.directory / "out"
        for umask, planted, mode in ((0o077, 0o666, 0o600), (0o022, 0o666, 0o644),
                                     (0o022, 0o600, 0o600)):
            try:
                os.chown(self.directory / self.write("out", ""), 1234, 1234)
            except OSError:
                skip_case(self, "files can't be given away here")
            out.chmod(planted)
            os.umask(umask)
            self.kmer("count", "in.fa", "--dump", "out")
            self.assertEqual((out.stat().st_uid, self.modes()), (os.geteuid(), {mode}))

    def test_two_outputs_may_be_hard_links_of_each_other(self):
        os.link(self.directory / self.write("out", ""), self.directory / "histo")
        self.kmer("count", "-k", 1, "in.fa", "--dump", "out", "--histo", "histo")
        self.assert_same_lines(self.read("out"), "A 40\nC 40\n")
        self.assertEqual(self.read("histo"), "40 2\n")

    def test_a_name_may_be_as_long_as_the_file_system_allows(self):
        self.kmer("count", "in.fa", "--dump", "out", "--histo", "h" * 255)
        self.assertEqual(self.files(), {"in.fa", "out", "h" * 255})

    def test_a_link_stays_whether_or_not_its_file_exists(self):
        (self.directory / "link").symlink_to("out")
        for _ in range(2):
            self.kmer("count", "in.fa", "--histo", "link")
            self.assertTrue((self.directory / "link").is_symlink())
            self.assertEqual(self.read("out"), "24 1\n26 1\n")


class SeparateDisks(KmerTest):
    """Each pair of processes works in a directory of its own, as if on its own host."""

    def setUp(self):
        super().setUp()
        for node in range(3):
            (self.directory / f"node{node}").mkdir()
            shutil.copy(REAL_READS, self.directory / f"node{node}/reads.gz")
        self.command = [*launcher(6, 3), "sh", "-c", 'cd node$((RELAY_RANK / 2)) && exec "$@"',
                        "sh", KMER, "unitigs", "--min-count", 2, "reads.gz", "-o", "out.fa"]

    def test_parts_after_a_whole_node_is_lost(self):
        self.kmer("unitigs", "--min-count", 2, REAL_READS, "-o", "whole.fa")
        self.succeed([*self.command, "--parts", "--kill", "0@writing", "--kill", "1@writing"])
        self.assertEqual(os.listdir(self.directory / "node0"), ["reads.gz"])
        parts = json.loads(self.read("node1/out.fa.manifest"))["parts"]
        texts = [self.read(f"node{1 + rank // 2}/{part['file']}")
                 for rank, part in enumerate(parts)]
        self.assertTrue("".join(texts) == self.read("whole.fa"))

    def test_an_older_manifest_on_another_disk_than_the_leads_stays_with_all_its_parts(self):
        self.succeed([*self.command, "--parts", "--kill", "0@writing", "--kill", "1@writing"])
        older = {path: path.read_bytes() for path in self.directory.glob("node*/out.fa.*")}
        self.assertIn(self.directory / "node1/out.fa.manifest", older)
        for _ in range(2):
            self.succeed([*self.command, "--parts"])
            parts = json.loads(self.read("node0/out.fa.manifest"))["parts"]
            newer = {self.directory / f"node{rank // 2}" / part["file"]
                     for rank, part in enumerate(parts)}
            self.assertEqual(set(self.directory.glob("node*/out.fa.*")),
                             {*older, *newer, self.directory / "node0/out.fa.manifest"})
            self.assertEqual({path: path.read_bytes() for path in older}, older)

    def test_a_single_file_lands_on_the_first_node(self):
        self.kmer("unitigs", "--min-count", 2, REAL_READS, "-o", "whole.fa")
        self.succeed(self.command)
        self.assertTrue(self.read("node0/out.fa") == self.read("whole.fa"))

    def test_a_partial_copy_is_noticed(self):
        os.truncate(self.directory / "node2/reads.gz", 1_000_000)
        self.assert_one_error(self.attempt(self.command), "reads.gz is not the same file")

    def test_a_copy_that_differs_only_in_the_middle_is_noticed(self):
        for node in range(3):
            middle = "N" if node == 1 else "A"
            self.write(f"node{node}/reads.gz", fasta(["C" * 1_500_000 + middle + "C" * 10_000]))
        self.assert_one_error(self.attempt(self.command),
                              "reads.gz is not the same file for rank 0 .* rank 2")


class Presentation(KmerTest):
    def test_alone_it_starts_a_process_on_each_allowed_core(self):
        cores = sorted(os.sched_getaffinity(0))[:3]
        result = self.succeed([KMER, "count", REAL_READS],
                              preexec_fn=lambda: os.sched_setaffinity(0, cores))
        self.assertRegex(result.stderr, f"{len(cores)} process(es)? on 1 node")

    def test_alone_it_writes_its_statistics_once(self):
        result = self.succeed([KMER, "count", "-n", 2, REAL_READS],
                              variables={"RELAY_STATS": "/dev/stdout"})
        texts = {}
        for piece in map(json.loads, result.stdout.splitlines()):
            texts[piece["checksum"]] = texts.get(piece["checksum"], "") + piece["text"]
        lines = [json.loads(text) for text in texts.values()]
        self.assertEqual(len({line["run"] for line in lines}), 1)
        self.assertEqual(sorted(line["rank"] for line in lines if "slices" in line), [0, 1])

    def test_without_a_launcher_it_says_so_and_runs(self):
        shutil.copy(KMER, self.directory)
        result = self.succeed(["./relay-kmer", "count", "-n", 2, REAL_READS],
                              env={"PATH": "/absent"})
        self.assertIn("runs on one core", result.stderr)
        self.assertIn("1 process on", result.stderr)

    def test_summary_without_a_terminal_is_plain_text(self):
        result = self.kmer("count", REAL_READS)
        self.assertIn("4,135,159 in all, 983,141 distinct, 811,942 seen once", result.stderr)
        self.assertNotIn("\033", result.stderr)
        self.assertEqual(self.kmer("count", REAL_READS, "--quiet").stderr, "")

    def test_progress_on_a_terminal_shows_the_time_left(self):
        screen, terminal = pty.openpty()
        self.addCleanup(os.close, screen)
        shown = b""
        with self.started([KMER, "count", "-n", 2, REAL_READS], stderr=terminal) as process:
            os.close(terminal)
            with contextlib.suppress(OSError):
                while chunk := os.read(screen, 4096):
                    shown += chunk
            self.assertEqual(finish(process).returncode, 0)
        self.assertRegex(shown.decode(), r"counting +\[[= ]+\] +\d+% +\d+ s left")

    def test_the_plot_is_svg_with_the_figures(self):
        self.kmer("count", REAL_READS, "--plot", "spectrum.svg")
        svg = ElementTree.fromstring(self.read("spectrum.svg"))
        self.assertEqual(svg.tag, "{http://www.w3.org/2000/svg}svg")
        self.assertIn("983,141 distinct", "".join(svg.itertext()))
        self.assertNotRegex(self.read("spectrum.svg"), "nan|inf")


if __name__ == "__main__":
    unittest.main()
