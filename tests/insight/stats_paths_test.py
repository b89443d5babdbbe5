"""Statistics go to a folder or a stream, and destroy nothing that is there."""

import json
import os
import subprocess
import unittest
from pathlib import Path

from harness import ONE_EPOCH, RELAY, SECRET, LauncherTest, values
from programs import PATIENCE_S, clean_environment, new_job, run, skip_case
from subjects import merged, relay

FORMAT_1 = (Path(__file__).parent / "data" / "format-1.json").read_text()


class PathTest(LauncherTest):
    def setUp(self):
        super().setUp()
        self.path = self.folder / "stats.json"

    def errors_of_job(self, path, size=2):
        launcher = self.start("-n", size, "--stats", path, ONE_EPOCH)
        self.assertEqual(launcher.finish(), 0, launcher.errors)
        return launcher.errors

    def assert_whole(self, path, size=2):
        self.assertEqual(values(merged(path)["processes"], "reported"), [True] * size)


class OtherUsers(PathTest):
    STRANGER = 12345

    def setUp(self):
        super().setUp()
        if os.geteuid() != 0:
            skip_case(self, "needs root")
        self.planted = self.folder / "open-to-all" / "name"
        self.planted.parent.mkdir()
        self.planted.parent.chmod(0o1777)
        self.marker = self.folder / "marker"
        self.marker.touch()

    def plant_link(self):
        self.planted.symlink_to(self.marker)
        os.lchown(self.planted, self.STRANGER, self.STRANGER)

    def test_their_link_is_not_followed(self):
        self.plant_link()
        for name in (self.planted, f"{self.planted}/"):
            self.assertIn("another user's link", self.errors_of_job(name))
            self.assertEqual(self.marker.read_text(), "")

    def test_nor_by_the_page(self):
        self.plant_link()
        self.errors_of_job(self.path)
        answer = relay("report", self.path, "--output", self.planted)
        self.assertEqual((answer.returncode, self.marker.read_text()), (1, ""))
        self.assertIn("another user's link", answer.stderr)

    def test_their_folder_gets_nothing(self):
        self.planted.mkdir()
        os.chown(self.planted, self.STRANGER, self.STRANGER)
        self.assertIn("is another user's", self.errors_of_job(self.planted))
        self.assertEqual(list(self.planted.iterdir()), [])


class ExitCodes(PathTest):
    def test_a_launcher_that_could_not_join_leaves_the_last_run_the_last(self):
        self.errors_of_job(self.path)
        joiner = self.start("-n", 1, "--nodes", 2, "--node-rank", 2, "--stats", self.path,
                            "--join", f"127.0.0.1:{self.port}", "--startup-timeout", 0.1,
                            ONE_EPOCH, RELAY_SECRET=SECRET, **new_job())
        self.assertEqual(joiner.finish(), 1)
        self.assertIn("no running job", joiner.errors)
        self.assert_whole(self.path)

    def test_a_command_fails_if_its_output_is_lost(self):
        self.errors_of_job(self.path)
        job = self.start("-n", 2, *self.obedient_puppet)
        job.events("joined", 2)
        for command in (["status", "--json", "--pid", job.pid, "--wait", 60],
                        ["plan", "-n", 4], ["report", "--json", self.path]):
            answer = run(["sh", "-c", '"$@" >/dev/full', "-", RELAY, *command])
            self.assertEqual(answer.returncode, 1, answer.stderr)
            self.assertIn("No space left", answer.stderr)


class Folders(PathTest):
    def test_a_file_of_something_else_is_left_as_it_is(self):
        link = self.folder / "link"
        link.symlink_to(self.path)
        for name in (self.path, link):
            for text in ('{"format": "of a result"}', '{"format": 1, "job": "mine"}', "\n"):
                with self.subTest(name=name.name, text=text):
                    self.path.write_text(text)
                    self.assertIn("holds something else", self.errors_of_job(name))
                    self.assertEqual(self.path.read_text(), text)

    def test_so_are_the_files_in_a_folder_that_is_in_use(self):
        mine = {self.folder / name: name for name in ("latest", "run-1", "relay-latest-run")}
        for path, text in mine.items():
            path.write_text(text)
        self.errors_of_job(self.folder)
        self.assertEqual({path: path.read_text() for path in mine}, mine)
        (self.folder / "relay-latest-run").unlink()
        self.assertEqual(self.errors_of_job(self.folder), "")
        self.assert_whole(self.folder)

    def test_a_file_of_format_1_moves_into_the_folder(self):
        self.path.write_text(FORMAT_1)
        # Set behind the launcher's back, so that all processes find the file at once.
        launcher = self.start("-n", 8, "env", f"RELAY_STATS={self.path}", ONE_EPOCH)
        self.assertEqual((launcher.finish(), launcher.errors), (0, ""))
        self.assert_whole(self.path, 8)
        self.assertEqual((self.path / "earlier.json").read_text(), FORMAT_1)
        self.assertEqual(list(self.folder.iterdir()), [self.path])

    def test_it_does_not_pass_for_a_job_that_never_formed(self):
        self.path.write_text(FORMAT_1)
        self.start("-n", 1, "--stats", self.path, "false").finish()
        self.assertIn("nothing of the job", relay("report", self.path).stderr)

    def test_a_private_empty_file_becomes_a_private_folder(self):
        self.path.touch(0o600)
        self.assertEqual(self.errors_of_job(self.path), "")
        self.assert_whole(self.path)
        self.assertEqual(self.path.stat().st_mode & 0o777, 0o700)

    def test_a_planted_file_passes_on_neither_its_owner_nor_its_mode(self):
        self.addCleanup(os.umask, os.umask(0o077))
        self.folder.chmod(0o1777)
        self.path.touch()
        self.path.chmod(0o666)
        try:
            os.chown(self.path, 1234, 1234)
        except OSError:
            skip_case(self, "files can't be given away here")
        self.errors_of_job(self.path)
        status = self.path.stat()
        self.assertEqual((status.st_uid, status.st_mode & 0o777), (os.geteuid(), 0o700))

    def test_a_link_is_followed_even_if_it_leads_nowhere_yet(self):
        link = self.folder / "link"
        link.symlink_to(self.path.name)
        self.assertEqual(self.errors_of_job(link), "")
        self.assert_whole(self.path)

    def test_the_page_goes_beside_a_folder_that_is_named_with_a_slash(self):
        self.errors_of_job(f"{self.path}/")
        self.assertEqual(relay("report", f"{self.path}/").returncode, 0)
        self.assertTrue(self.path.with_suffix(".html").exists())


class Streams(PathTest):
    def test_it_harms_no_log_on_any_descriptor_and_the_log_can_be_reported(self):
        for script in ('exec 3>"$0"; echo earlier >&3; RELAY_STATS=/dev/fd/3 "$@"; echo later >&3',
                       'exec >"$0"; echo earlier; RELAY_STATS=/dev/stdout "$@"; echo later',
                       'exec >"$0"; echo earlier; RELAY_STATS=$0 "$@"; echo later',
                       'exec 7>>"$0"; echo earlier >&7; '
                       '(RELAY_STATS=/proc/$$/fd/7 exec "$@" 7>&-); echo later >&7'):
            with self.subTest(script):
                self.path.write_text("")
                run(["sh", "-c", script, self.path, RELAY, "run", "-n", "2", ONE_EPOCH])
                self.assertRegex(self.path.read_text(), r"(?s)^earlier\n.*\nlater\n$")
                self.assert_whole(self.path)

    def test_the_report_is_of_the_last_run_in_a_log(self):
        with self.path.open("a") as log:
            for size, how in ((3, "end"), (2, "crash-within")):
                run([RELAY, "run", "-n", str(size), "--stats", "/dev/stdout", ONE_EPOCH, how],
                    stdout=log)
        self.assertEqual(values(merged(self.path)["processes"], "reported"), [False, False])

    def test_the_report_reads_a_pipe(self):
        log = run([RELAY, "run", "-n", "2", "--stats", "/dev/stdout", ONE_EPOCH]).stdout
        for text, size in ((log, 2), (FORMAT_1, 3)):
            answer = subprocess.run([RELAY, "report", "--json", "/dev/stdin"], input=text,
                                    capture_output=True, text=True, timeout=PATIENCE_S)
            self.assertEqual(answer.returncode, 0, answer.stderr)
            self.assertEqual(len(json.loads(answer.stdout)["processes"]), size)

    def test_a_pipe_that_nobody_reads_kills_nobody(self):
        reader, pipe = os.pipe()
        self.addCleanup(os.close, pipe)
        os.close(reader)
        result = run([ONE_EPOCH], stderr=pipe,
                     env=clean_environment(RELAY_STATS="/dev/stderr", RELAY_LAUNCHER="none"))
        self.assertEqual(result.returncode, 0)

    def test_a_limit_on_the_size_of_files_kills_nobody(self):
        self.path.write_text("." * (64 << 20))
        result = run(["bash", "-c", 'ulimit -f 65536; exec "$@" 3>>"$0"', self.path, ONE_EPOCH],
                     env=clean_environment(RELAY_STATS="/dev/fd/3", RELAY_LAUNCHER="none"))
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn("File too large", result.stderr)

    def test_a_fifo_without_a_reader_does_not_keep_the_job_from_ending(self):
        os.mkfifo(self.path)
        self.assertIn("nobody reads the FIFO", self.errors_of_job(self.path))

    def test_a_fifos_reader_gets_every_line(self):
        os.mkfifo(self.path)
        saved = self.folder / "saved"
        with saved.open("w") as output, subprocess.Popen(["cat", self.path], stdout=output):
            self.assertEqual(self.errors_of_job(self.path, 4), "")
        self.assert_whole(saved, 4)


class Format1(PathTest):
    def page(self):
        answer = relay("report", self.path)
        self.assertEqual(answer.returncode, 0, answer.stderr)
        return self.path.with_suffix(".html").read_text()

    def test_it_is_still_read(self):
        self.path.write_text(FORMAT_1)
        self.assertRegex(self.page(), r"(?s)3 processes.*lost rank 2.*No figures from rank 2")
        self.assertEqual(merged(self.path), json.loads(FORMAT_1))

    def test_of_a_stream_it_is_the_fullest_edition_of_the_last_job(self):
        editions = (("older", [9, 9], "older-job"), ("job", [3, 1], "final-writer"),
                    ("job", [0, 2], "stale-writer"))
        self.path.write_text("".join(
            json.dumps(json.loads(FORMAT_1) | {"job": job, "edition": edition, "program": name})
            for job, edition, name in editions))
        self.assertIn("final-writer", self.page())


if __name__ == "__main__":
    unittest.main()
