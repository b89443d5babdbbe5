"""A new job of any size goes on from a directory, and a file that is not right is noticed."""

import shutil
import unittest

from jobs import StateTest
from programs import run, skip_case, temporary_folder


class DirectoryTest(StateTest):
    def setUp(self):
        super().setUp()
        self.directory = temporary_folder(self) / "not" / "yet"
        self.flags = ["--resume-any", "--directory", self.directory]

    def only_commit(self):
        (folder,) = self.directory.glob("commit-*")
        return folder


class NewJobs(DirectoryTest):
    def test_jobs_that_are_killed_whole_lose_nothing_that_was_confirmed(self):
        confirmed = 0
        for step in ["commit", "commit", "restore", "commit", "update", "commit"]:
            size = self.random.randint(1, 7)
            record = self.run_job(size, min(size, 3), 20, [self.fault(step, "rank", size)],
                                  self.flags)
            self.assertEqual(record.breaches(confirmed), set(), record.result)
            self.assertEqual(record.of("failed", "ended"), [])
            confirmed = max(confirmed, record.confirmed())
        self.assertGreater(confirmed, 0)
        record = self.run_job(5, 2, 12, flags=self.flags)
        self.assert_right(record, 12, 5, confirmed)
        self.only_commit()

    def test_survivors_use_it_when_too_many_copies_are_gone(self):
        faults = ["commit 1.9 node 0 1", self.fault("restore", "rank"), "commit 0.7 rank 0"]
        record = self.run_job(10, 5, 5, faults, ["--directory", self.directory])
        self.assert_right(record, 5, size=4)

    def test_other_files_are_left_alone(self):
        (self.directory / "commit-0-0.notes").mkdir(parents=True)
        self.assert_right(self.run_job(2, 1, 1, flags=self.flags), 1, 2)
        self.assertTrue((self.directory / "commit-0-0.notes").exists())

    def test_nor_does_a_restore_or_a_later_commit_touch_them(self):
        names = ["manifest", "rank-0", "notes.partial", "commit-notes/rank-0", "commit-1/manifest",
                 "commit-0-0.partial.old/manifest", "backup/commit-0-0.partial/rank-0"]
        paths = [self.directory / name for name in names]
        for path in paths:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text("mine")
        before = [path.stat().st_ctime_ns for path in paths]
        self.assert_right(self.run_job(2, 1, 2, flags=self.flags), 2, 2)
        self.assert_right(self.run_job(3, 1, 4, flags=self.flags), 4, 3, confirmed_before=2)
        self.assertEqual([path.stat().st_ctime_ns for path in paths], before)


class BadFiles(DirectoryTest):
    def setUp(self):
        super().setUp()
        self.run_job(3, 1, 1, flags=self.flags)
        self.stale = {path.name: path.read_bytes() for path in self.only_commit().iterdir()}
        self.run_job(3, 1, 2, flags=self.flags)

    def harms_to(self, *names):
        """Does each to all the files in turn, and then puts them back."""
        good = {path: path.read_bytes() for path in (self.only_commit() / name for name in names)}
        for harm in ["flipped", "torn", "empty", "stale", "missing"]:
            for path, whole in good.items():
                flipped = bytearray(whole)
                flipped[self.random.randrange(len(whole))] ^= 1
                content = {"flipped": flipped, "torn": whole[:-1], "empty": b"",
                           "stale": self.stale[path.name], "missing": None}[harm]
                path.unlink() if content is None else path.write_bytes(content)
            yield harm
        for path, whole in good.items():
            path.write_bytes(whole)

    def test_each_kind_of_harm_to_each_kind_of_file(self):
        for names in [["manifest", "manifest-copy"], ["rank-1"]]:
            path = self.only_commit() / names[0]
            for harm in self.harms_to(*names):
                with self.subTest(name=names[0], harm=harm):
                    record = self.run_job(4, 2, 3, flags=self.flags)
                    self.assert_all_fail(record, 4, str(path))
                    self.assertEqual(record.of("restored"), [])
        self.assert_right(self.run_job(4, 2, 3, flags=self.flags), 3, 4, confirmed_before=2)

    def test_one_sound_manifest_is_enough(self):
        for harm in self.harms_to("manifest"):
            with self.subTest(harm=harm):
                copy = shutil.copytree(self.directory, temporary_folder(self) / "copy")
                record = self.run_job(2, 1, 2, flags=["--resume-any", "--directory", copy])
                self.assert_right(record, 2, 2, confirmed_before=2)

    def test_an_unfinished_commit_is_ignored_and_then_removed(self):
        unfinished = shutil.copytree(self.only_commit(), self.directory / "commit-9-1.partial")
        (unfinished / "manifest").write_bytes(b"Relay")
        self.assert_right(self.run_job(2, 1, 3, flags=self.flags), 3, 2, confirmed_before=2)
        self.only_commit()

    def test_another_program_is_refused(self):
        record = self.run_job(2, 1, 3, flags=[*self.flags, "--plant", "resized"])
        self.assert_all_fail(record, 2, "other containers or values")


class FullDisk(DirectoryTest):
    def test_the_job_stops_and_the_last_commit_stays(self):
        small = temporary_folder(self)
        mount = f"mount -t tmpfs -o size=2m none {small}"
        if run(["unshare", "-rm", "sh", "-c", mount]).returncode != 0:
            skip_case(self, "it can't mount a file system of its own")
        self.directory.parent.mkdir()
        script = f'{mount} && "$@"; status=$?; cp -r {small} {self.directory}; exit $status'
        record = self.run_job(4, 2, 20, flags=["--directory", small],
                              before=["unshare", "-rm", "sh", "-c", script, "sh"])
        self.assert_all_fail(record, 4, "could not write .*No space left.*room on that disk")
        self.assertGreater(record.confirmed(), 0)
        self.assert_right(self.run_job(3, 1, 8, flags=self.flags), 8, 3, record.confirmed())

    def test_a_job_that_only_reads_needs_no_room(self):
        small = temporary_folder(self)
        mount = f"mount -t tmpfs -o size=5m none {small}"
        if run(["unshare", "-rm", "sh", "-c", mount]).returncode != 0:
            skip_case(self, "it can't mount a file system of its own")
        self.run_job(2, 1, 1, flags=self.flags)
        script = (f"{mount} && cp -r {self.directory} {small}/saved || exit; "
                  f'cat /dev/zero >{small}/rest; "$@" && ls {small}/saved >{self.directory}/left')
        record = self.run_job(3, 1, 1, flags=["--resume-any", "--directory", small / "saved"],
                              before=["unshare", "-rm", "sh", "-c", script, "sh"])
        self.assert_right(record, 1, 3, confirmed_before=1)
        self.assertEqual((self.directory / "left").read_text().split(),
                         [self.only_commit().name, "relay-claim"])


if __name__ == "__main__":
    unittest.main()
