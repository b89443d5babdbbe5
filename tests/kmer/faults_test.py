"""Calls to the system that fail or take long at the worst moment. faults.cpp brings that about."""

import concurrent.futures
import gzip
import itertools
import mmap
import os
import pathlib
import random
import resource
import shutil
import signal
import tempfile
import time
import unittest
import zlib

import reference
from harness import KMER, KmerTest
from programs import (finish, launcher, new_job, program, reserve_port, state_of, temporary_folder,
                      wait_until)
from reads import fasta, random_bases

FAULTS = os.environ["KMER_FAULTS_LIBRARY"]


class FaultTest(KmerTest):
    def setUp(self):
        super().setUp()
        self.notes = temporary_folder(self)
        self.rng = random.Random(11)
        self.reads = [random_bases(self.rng, 150) for _ in range(40)]
        self.write("reads.fa", fasta(self.reads))
        self.dump = reference.dump(reference.count(self.reads, 31))

    def faulty(self, faults, notes=None, **numbers):
        """Goes after a launcher, in place of the program."""
        return ["env", f"LD_PRELOAD={FAULTS}", f"KMER_FAULTS={faults}",
                f"KMER_NOTES={notes or self.notes}",
                *(f"KMER_{name.upper()}={number}" for name, number in numbers.items()), KMER]

    def stopped_process(self):
        note = self.notes / "stopped"
        wait_until(lambda: note.exists() and note.read_text(), "a process has come to its stop")
        pid = int(note.read_text())
        wait_until(lambda: state_of(pid) == "T", "it has stopped")
        return pid


class Renumbering(FaultTest):
    def test_a_generation_that_fails_at_once_gives_no_bucket_a_wrong_owner(self):
        """Rank 1 is lost as the counting begins, and rank 2 between the list and the regroup."""
        with self.started([*launcher(4), "--replacement-wait", 3, "sh", "-c",
                           'echo $$ >pid$RELAY_RANK; exec "$@"', "sh", KMER, "count", "reads.fa",
                           "--dump", "-", "--kill", "1@counting"]) as job:
            self.assertTrue(any("Regrouping" in line for line in job.stderr))
            os.kill(int(self.read("pid2")), signal.SIGKILL)
            result = finish(job)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_same_lines(result.stdout, self.dump)


class Publishing(FaultTest):
    IN_PARTS = ("count", "reads.fa", "--dump", "counts", "--parts")

    def test_a_full_disk_at_the_manifest_leaves_the_older_result(self):
        self.kmer(*self.IN_PARTS)
        before = self.files()
        result = self.attempt([*launcher(3), *self.faulty("full-at-manifest"), *self.IN_PARTS,
                               "-k", 9])
        self.assert_one_error(result, "cannot write counts.manifest.*No space")
        self.assertEqual(self.files(), before)
        self.assert_same_lines(self.read_parts("counts"), self.dump)

    def test_a_process_that_was_named_lost_wakes_and_harms_no_manifest(self):
        with self.started([*launcher(6, 3), "--pause-limit", 5, *self.faulty("stop-at-result"),
                           *self.IN_PARTS]) as job:
            sleeper = self.stopped_process()
            wait_until(lambda: "counts.manifest" in self.files(), "the others have published")
            os.kill(sleeper, signal.SIGCONT)
            result = finish(job)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_same_lines(self.read_parts("counts"), self.dump)

    def test_a_kill_as_a_part_gets_its_name_leaves_no_hidden_file(self):
        result = self.succeed([*launcher(3), *self.faulty("die-at-part-link"), *self.IN_PARTS])
        self.assertIn("lost rank 1 ", result.stderr)
        self.assert_same_lines(self.read_parts("counts"), self.dump)
        self.assertEqual({name for name in self.files() if name.startswith(".")}, set())

    def test_listed_parts_stay_even_if_the_job_then_fails(self):
        """The lead dies after writing the manifest, and the survivor can't create its next part."""
        result = self.attempt([*launcher(2), *self.faulty("refuse-later-parts"), *self.IN_PARTS,
                               "--kill", "0@publishing"])
        self.assertRegex(result.stderr, r"cannot create counts.*\.g1\.part00000")
        self.assert_same_lines(self.read_parts("counts"), self.dump)

    def test_a_listed_part_stays_though_its_owner_never_hears_of_the_manifest(self):
        meeting = f"127.0.0.1:{reserve_port(self)}"
        naming = new_job()

        def host(rank):
            return self.started(
                [program("relay"), "run", "-n", 1, "--no-pin", "--nodes", 2, "--node-rank", rank,
                 "--rendezvous", meeting, *self.faulty("slow-after-part host-dies-after-manifest"),
                 *self.IN_PARTS], variables={"RELAY_SECRET": "0123456789abcdef" * 2, **naming})

        with host(0) as first, host(1) as second:
            finish(first)
            finish(second)
        self.assert_same_lines(self.read_parts("counts"), self.dump)

    def test_a_slow_process_does_not_do_a_finished_job_again(self):
        result = self.attempt([*launcher(6), "--no-pin",
                               *self.faulty("slow-after-part die-after-summary"), *self.IN_PARTS])
        self.assertIn("6 processes on", result.stderr)
        # The five survivors may all take the last epoch for failed, but never only some of them.
        self.assertNotRegex(result.stderr, "(?m)^job .* [1-4] process")
        self.assert_same_lines(self.read_parts("counts"), self.dump)

    def test_a_file_is_synced_between_its_first_name_and_its_folder(self):
        for flags in ((), ("--parts",)):
            self.succeed([*launcher(2), *self.faulty("no-journal"), "count", "reads.fa", "--histo",
                          "histo", "--dump", f"dump{len(flags)}", *flags])

    def test_a_folder_that_fails_to_sync_is_an_error_unless_it_never_can(self):
        count = ("count", "reads.fa", "--histo", "histo")
        self.assert_one_error(self.attempt([*launcher(2), *self.faulty("folder-fails"), *count]),
                              "cannot sync the folder of histo.*Input/output error")
        self.succeed([*launcher(2), *self.faulty("folder-cannot-sync"), *count])


class LateLead(FaultTest):
    """The lead stops as it publishes, and wakes once a newer result has taken the same names."""

    COUNT = ("count", "reads.fa", "--dump", "counts", "--histo", "histo")
    # Goes before a launcher.
    user = ()

    def give_up(self, capabilities):
        """Returns what goes before a command that is to run without these rights of root."""
        if os.geteuid() != 0:
            return ()
        command = ("setpriv", "--bounding-set", capabilities)
        if not shutil.which("setpriv") or self.attempt([*command, "true"]).returncode != 0:
            self.skipTest("root's rights can't be given up")
        return command

    def files(self):
        mode = self.directory.stat().st_mode
        self.directory.chmod(mode | 0o400)
        names = super().files()
        self.directory.chmod(mode)
        return names

    def contents(self):
        return {name: self.read(name) for name in self.files() if not name.startswith(".")}

    def check_that_a_lost_lead_replaces_nothing(self, fault, *flags):
        meeting = f"127.0.0.1:{reserve_port(self)}"
        naming = new_job()

        def host(rank):
            return self.started(
                [*self.user, program("relay"), "run", "-n", 1, "--no-pin", "--nodes", 3,
                 "--node-rank", rank, "--rendezvous", meeting, "--timeout", 5, "--pause-limit", 5,
                 *self.faulty(f"{fault} and-launcher"), *self.COUNT, *flags],
                variables={"RELAY_SECRET": "0123456789abcdef" * 2, **naming})

        with host(0) as frozen, host(1) as second, host(2) as third:
            sleeper = self.stopped_process()
            for survivor in (second, third):
                result = finish(survivor)
                self.assertEqual(result.returncode, 0, result.stderr)
            self.succeed([*self.user, *launcher(3), KMER, *self.COUNT, *flags, "-k", 3])
            newer = self.contents()
            # The launcher sleeps on, so that nothing tells the lead that it is lost.
            os.kill(sleeper, signal.SIGCONT)
            time.sleep(1)
            os.kill(frozen.pid, signal.SIGCONT)
            finish(frozen)
        self.assertTrue(self.contents() == newer, "the newer result has changed")

    def test_a_lost_lead_that_has_not_named_its_files(self):
        self.check_that_a_lost_lead_replaces_nothing("stop-at-link")

    def test_a_lost_lead_that_is_about_to_rename(self):
        self.check_that_a_lost_lead_replaces_nothing("stop-at-rename")

    def test_a_lost_lead_that_is_about_to_rename_a_manifest(self):
        self.check_that_a_lost_lead_replaces_nothing("stop-at-rename", "--parts")

    def test_a_lost_lead_in_a_folder_that_may_not_be_read(self):
        self.user = self.give_up("-dac_override,-dac_read_search")
        self.directory.chmod(0o300)
        self.addCleanup(self.directory.chmod, 0o700)
        self.check_that_a_lost_lead_replaces_nothing("stop-at-rename")
        self.assertEqual(self.files(), {"reads.fa", "counts", "histo"})

    def test_no_umask_shuts_a_writer_out_of_the_notes(self):
        user = self.give_up("-dac_override,-dac_read_search")
        self.directory.chmod(0o733)
        for umask in ("777", "277", "022"):
            self.succeed([*user, *launcher(2), "sh", "-c", f'umask {umask}; exec "$@"', "-", KMER,
                          *self.COUNT])
            self.assertEqual(self.files(), {"reads.fa", "counts", "histo"})
            for name in ("counts", "histo"):
                (self.directory / name).unlink()

    def test_a_folder_of_notes_that_was_left_closed_is_replaced_unless_it_has_a_note(self):
        count = [*self.give_up("-dac_override,-dac_read_search"), *launcher(2), KMER, *self.COUNT]
        self.directory.chmod(0o733)
        notes = self.directory / ".counts.kmer-writers"
        for mode in (0, 0o500):
            notes.mkdir(mode)
            self.succeed(count)
            self.assertEqual(self.files(), {"reads.fa", "counts", "histo"})
        notes.mkdir()
        (notes / "0123abcd").touch()
        notes.chmod(0)
        self.addCleanup(notes.chmod, 0o700)
        self.assert_one_error(self.attempt(count), notes.name)

    def test_a_writer_that_may_list_the_folder_is_found_by_one_that_may_not(self):
        if os.geteuid() != 0:
            self.skipTest("needs root")
        blind = self.give_up("-dac_override,-dac_read_search")
        self.directory.chmod(0o300)
        result = self.overtake(
            "counts", lambda: self.succeed([*blind, *launcher(2), KMER, *self.COUNT, "-k", 3]))
        self.assert_one_error(result, "another run has written counts")
        self.assertEqual(self.files(), {"reads.fa", "counts", "histo"})

    def test_nothing_is_published_that_the_owner_of_a_sticky_folder_could_replace(self):
        if os.geteuid() != 0:
            self.skipTest("needs root")
        count = [*self.give_up("-fowner,-chown"), *launcher(2), KMER, *self.COUNT]
        owner, stranger = 1234, 1235
        os.chown(self.directory, owner, owner)
        self.directory.chmod(0o1777)
        hidden = self.write(".histo.0123abcd.kmer-ready", "older")
        os.chown(self.directory / hidden, owner, owner)
        self.assert_one_error(self.attempt(count), f"could still replace histo.*{hidden}")
        self.assertEqual(self.files(), {"reads.fa", hidden})
        os.chown(self.directory / hidden, stranger, stranger)
        self.succeed(count)

    def test_an_interrupted_lead_leaves_no_hidden_file(self):
        for ending in (signal.SIGINT, signal.SIGTERM):
            (self.notes / "stopped").unlink(missing_ok=True)
            # A shell has its background jobs ignore Ctrl-C.
            with self.started(["env", "--default-signal=INT", *launcher(1),
                               *self.faulty("sleep-at-rename"), *self.COUNT]) as job:
                wait_until((self.notes / "stopped").exists, "the lead is about to rename")
                self.assertEqual(len(self.files()), 3)
                job.send_signal(ending)
                self.assertNotEqual(finish(job).returncode, 0)
            self.assertEqual(self.files(), {"reads.fa"})

    def test_nor_does_one_that_is_interrupted_as_it_names_a_file(self):
        # With a pause limit, the thread that names the histogram is not the one that is signalled.
        for options in ((), ("--pause-limit", 60)):
            with self.subTest(options=options):
                (self.notes / "linked").unlink(missing_ok=True)
                result = self.attempt([program("relay"), "run", "-n", 1, "--no-pin", *options,
                                       *self.faulty("term-at-second-link"), *self.COUNT])
                self.assertTrue((self.notes / "linked").exists())
                self.assertNotEqual(result.returncode, 0)
                self.assertEqual(self.files(), {"reads.fa"})

    def overtake(self, name, others):
        """Returns how a job ends that is stopped before its rename while `others` runs."""
        (self.notes / "stopped").unlink(missing_ok=True)
        with self.started([*launcher(2), *self.faulty("stop-at-rename"), "count", "reads.fa",
                           "--dump", name]) as job:
            sleeper = self.stopped_process()
            others()
            os.kill(sleeper, signal.SIGCONT)
            return finish(job)

    def test_a_job_that_is_overtaken_says_so(self):
        result = self.overtake("counts", lambda: self.kmer(*self.COUNT, "-k", 3))
        self.assert_one_error(result, "another run has written counts")
        self.assert_same_lines(self.read("counts"), reference.dump(reference.count(self.reads, 3)))
        self.assertEqual(self.files(), {"reads.fa", "counts", "histo"})

    def test_a_job_with_other_outputs_takes_nothing_away(self):
        bystanders = {self.write(name, "mine") for name in
                      (".out.0123abcd.unfinished", ".out.my-notes.kmer-ready", ".out.0123abcd")}
        for name, other in (("out.0123abcd", "out"), ("n" * 200 + "1", "n" * 200 + "2")):
            result = self.overtake(name, lambda: self.kmer("count", "reads.fa", "--dump", other))
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assert_same_lines(self.read(name), self.dump)
        self.assertLessEqual(bystanders, self.files())

    def test_a_job_that_fails_takes_nothing_away(self):
        def fail():
            self.write("bad.fq", "@r\nACGT\n+\nI\n")
            result = self.attempt([*launcher(2), KMER, "count", "bad.fq", "--dump", "counts"])
            self.assertEqual(result.returncode, 1, result.stderr)

        result = self.overtake("counts", fail)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assert_same_lines(self.read("counts"), self.dump)


class ControlGroup(FaultTest):
    def test_no_allocation_passes_its_limit(self):
        """A large vector is filled or moved between two checks."""
        self.write("big.fa", b">r\n" + self.rng.randbytes(8_000_000).translate(b"ACGT" * 64))

        def run(mib):
            with self.started([*launcher(1), *self.faulty("own-group", mib=mib), "unitigs", "big.fa",
                               "--min-count", 1, "-o", "out.fa"]) as job:
                errors = job.stderr.read()
                _, status, usage = os.wait4(job.pid, 0)
            return status, errors, usage.ru_maxrss // 1024

        status, errors, need = run(1000)
        self.assertEqual(status, 0, errors)
        for limit in (need * percent // 100 for percent in (60, 70, 80, 90)):
            _, errors, peak = run(limit)
            self.assertRegex(errors, f"too little memory.*control group .* of {limit}.0 MiB")
            self.assertLessEqual(peak, limit)
        status, errors, _ = run(need * 115 // 100)
        self.assertEqual(status, 0, errors)


class ChangingInput(FaultTest):
    def count_while(self, change, *flags, times=2, before=lambda reads: None):
        """A file that is given twice is opened again after the change."""
        self.write("reads.fa", fasta(["A" * 150] * 5000))
        self.write("newer.fa", fasta(["C" * 150] * 5000))
        (self.notes / "stopped").unlink(missing_ok=True)
        before(self.directory / "reads.fa")
        with self.started([*launcher(1), *self.faulty("stop-at-read"), "count",
                           *["reads.fa"] * times, "--allow-repeats", "--dump", "dump", *flags]) as job:
            reader = self.stopped_process()
            change(self.directory / "reads.fa", self.directory / "newer.fa")
            os.kill(reader, signal.SIGCONT)
            return finish(job)

    def test_a_file_that_is_written_to_is_an_error_even_if_its_time_is_set_back(self):
        def overwrite(reads, newer):
            before = reads.stat()
            with reads.open("r+b") as file:
                file.write(newer.read_bytes())
            os.utime(reads, ns=(before.st_atime_ns, before.st_mtime_ns))

        self.assert_one_error(self.count_while(overwrite), "reads.fa on .* changed during the run")
        self.assertNotIn("dump", self.files())

    def test_a_write_to_bytes_that_have_been_read_is_an_error_too(self):
        with self.started([*launcher(3), *self.faulty("stop-at-write"), "count", "reads.fa",
                           "--sorted", "--dump", "dump"]) as job:
            writer = self.stopped_process()
            self.succeed(["sh", "-c", "tr A C <reads.fa >newer.fa && cat newer.fa 1<>reads.fa"])
            os.kill(writer, signal.SIGCONT)
            self.assert_one_error(finish(job), "reads.fa on .* changed during the run")
        self.assertNotIn("dump", self.files())

    def test_a_file_that_is_replaced_is_not_mixed_in(self):
        self.assert_one_error(self.count_while(lambda reads, newer: newer.replace(reads)),
                              "reads.fa on .* changed during the run")

    def test_a_new_link_to_it_does_no_harm(self):
        result = self.count_while(lambda reads, _: os.link(reads, reads.with_name("link.fa")))
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(self.read("dump"), f"{'A' * 31} {2 * 5000 * 120}\n")

    def test_a_change_that_leaves_the_content_does_no_harm(self):
        for change in ("chmod u+r reads.fa", "touch -a reads.fa", "touch reads.fa",
                       "ln reads.fa link && rm link", "mv reads.fa moved.fa", "rm reads.fa"):
            with self.subTest(change):
                result = self.count_while(lambda *_: self.succeed(["sh", "-c", change]), times=1)
                self.assertEqual(result.returncode, 0, result.stderr)
                self.assertEqual(self.read("dump"), f"{'A' * 31} {5000 * 120}\n")

    def test_a_write_is_not_excused_by_a_new_mode(self):
        script = ("touch -r reads.fa then && dd if=newer.fa of=reads.fa conv=notrunc && "
                  "touch -r then reads.fa && chmod u+x reads.fa")
        for flags in ((), ("--updates",), ("--updates", "--resume")):
            result = self.count_while(lambda *_: self.succeed(["sh", "-c", script]), *flags, times=1)
            self.assert_one_error(result, "reads.fa on .* changed during the run")
            self.assertNotIn("dump", self.files())

    def test_a_write_through_a_mapping_is_noticed_though_it_moves_no_time(self):
        def map_it(reads):
            with reads.open("r+b") as file:
                self.mapping = mmap.mmap(file.fileno(), 0)
            self.addCleanup(self.mapping.close)
            self.mapping[:] = self.mapping[:]

        def overwrite(_, newer):
            self.mapping[:] = newer.read_bytes()

        self.assert_one_error(self.count_while(overwrite, times=1, before=map_it),
                              "reads.fa on .* changed during the run")

    def test_what_a_lost_process_has_read_is_not_kept_if_the_file_was_touched(self):
        """The new letters are in the share of that process alone."""
        reads = [random_bases(self.rng, 150) for _ in range(20_000)]
        newer = [*reads[:19_000], "N" * 150, *reads[19_001:]]
        for flags in ((), ("--updates", "--resume")):
            self.write("reads.fa", fasta(reads))
            (self.notes / "stopped").unlink(missing_ok=True)
            with self.started([*launcher(3), *self.faulty("stop-at-death"), "count", "-k", 9,
                               "reads.fa", "--dump", "dump", "--kill", "2@counting", *flags]) as job:
                victim = self.stopped_process()
                with (self.directory / "reads.fa").open("r+") as file:
                    file.write(fasta(newer))
                os.kill(victim, signal.SIGKILL)
                result = finish(job)
            self.assertNotEqual(result.returncode, 0)
            self.assertRegex(result.stderr, "reads.fa on .* changed during the run")
            self.assertNotIn("dump", self.files())

    def test_nor_is_it_kept_if_the_write_has_moved_no_time(self):
        reads = [random_bases(self.rng, 150) for _ in range(20_000)]
        newer = fasta([*reads[:19_000], "N" * 150, *reads[19_001:]]).encode()
        for flags in ((), ("--updates", "--resume")):
            self.write("reads.fa", fasta(reads))
            (self.notes / "stopped").unlink(missing_ok=True)
            with (self.directory / "reads.fa").open("r+b") as file, mmap.mmap(file.fileno(), 0) as text:
                text[:] = text[:]
                with self.started([*launcher(3), *self.faulty("stop-at-death"), "count", "-k", 9,
                                   "reads.fa", "--dump", "dump", "--kill", "2@counting",
                                   *flags]) as job:
                    victim = self.stopped_process()
                    text[:] = newer
                    os.kill(victim, signal.SIGKILL)
                    result = finish(job)
            self.assertNotEqual(result.returncode, 0)
            self.assertRegex(result.stderr, "reads.fa on .* changed during the run")
            self.assertNotIn("dump", self.files())

    def count_beside_a_loss(self, command, script, *flags, options=(), then=signal.SIGCONT):
        """Runs the script while a process is stopped, and `then` signals that process."""
        self.write("reads.fa", fasta(["A" * 150] * 20_000))
        for note in self.notes.iterdir():
            note.unlink()
        with self.started([*launcher(3), *options, *command, "count", "reads.fa", "--dump", "dump",
                           *flags]) as job:
            stopped = self.stopped_process()
            self.succeed(["sh", "-c", script])
            os.kill(stopped, then)
            return finish(job)

    def assert_all_is_counted(self, result):
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(self.read("dump"), f"{'A' * 31} {20_000 * 120}\n")

    def test_a_newcomer_does_not_take_a_touched_file_for_a_copy(self):
        self.assert_all_is_counted(self.count_beside_a_loss(
            self.faulty("stop-at-death"), "touch reads.fa", "--kill", "2@counting",
            options=("--spares", 1), then=signal.SIGKILL))

    def test_new_times_after_a_loss_do_no_harm(self):
        for flags in (("2@counting",), ("2@counting", "--updates"),
                      ("2@reading", "--updates", "--resume")):
            with self.subTest(flags):
                self.assert_all_is_counted(self.count_beside_a_loss(
                    self.faulty("stop-after-loss"), "touch reads.fa && chmod u+x reads.fa",
                    "--kill", *flags))

    def test_a_write_after_a_loss_is_an_error(self):
        result = self.count_beside_a_loss(
            self.faulty("stop-after-loss"), "tr A C <reads.fa >newer.fa && cat newer.fa 1<>reads.fa",
            "--kill", "2@counting")
        self.assertNotEqual(result.returncode, 0)
        self.assertRegex(result.stderr, "reads.fa on .* changed during the run")
        self.assertNotIn("dump", self.files())

    def count_copies_while(self, script):
        for copy in ("0", "1"):
            (self.directory / copy).mkdir()
            self.write(f"{copy}/reads.fa", fasta(["A" * 150] * 20_000))
        with self.started([*launcher(2), "sh", "-c", 'cd $RELAY_RANK && exec "$@"', "sh",
                           *self.faulty("stop-at-read"), "count", "reads.fa", "--dump",
                           self.directory / "dump"]) as job:
            reader = self.stopped_process()
            self.succeed(["sh", "-c", script])
            os.kill(reader, signal.SIGCONT)
            return finish(job)

    def test_a_process_that_comes_back_to_another_file_does_not_count_that(self):
        text = fasta(["A" * 150] * 20_000)
        for stale in ("", "\0" * 999, text[:len(text) // 2], text[:9000] + "C" + text[9001:]):
            for copies in ("1", "12"):
                for rank in "012":
                    shutil.rmtree(self.directory / rank, ignore_errors=True)
                    (self.directory / rank).mkdir()
                for rank in copies:
                    self.write(f"{rank}/reads.fa", text)
                self.write("1/stale", stale)
                swap = 'cd $RELAY_RANK; [ -e ran ] && mv stale reads.fa; touch ran; exec "$@"'
                result = self.attempt([*launcher(3), "--restart", "--replacement-wait", 60, "sh",
                                       "-c", swap, "sh", KMER, "count", "reads.fa", "--dump",
                                       self.directory / "dump", "--kill", "1@counting"])
                self.assertFalse((self.directory / "1/stale").exists())
                if copies == "1":
                    self.assertNotEqual(result.returncode, 0)
                    self.assertRegex(result.stderr, "as it was at first|changed during the run")
                    self.assertNotIn("dump", self.files())
                else:
                    self.assert_all_is_counted(result)
                    (self.directory / "dump").unlink()

    def test_nor_if_all_that_could_tell_it_are_lost_first(self):
        for rank in "01":
            (self.directory / rank).mkdir()
            self.write(f"{rank}/reads.fa", fasta(self.reads))
        self.write("1/stale", fasta(self.reads[:9]))
        swap = ('cd $RELAY_RANK; [ -e pid ] && mv stale reads.fa && export KMER_FAULTS=hold-at-start;'
                f'echo $$ >pid; KMER_NOTES={self.notes} LD_PRELOAD={FAULTS} exec "$@"')
        with self.started([*launcher(2), "--restart", "sh", "-c", swap, "sh", KMER, "count",
                           "reads.fa", "--dump", "../dump", "--kill", "1@counting"]) as job:
            wait_until((self.notes / "held").exists, "the replacement has been admitted")
            (self.directory / "0/reads.fa").unlink()
            os.kill(int(self.read("0/pid")), signal.SIGKILL)
            (self.notes / "released").touch()
            result = finish(job)
        self.assertNotIn("dump", self.files())
        self.assertIn("every process that knew the job's input is lost", result.stderr)
        self.assertNotEqual(result.returncode, 0)

    def test_what_a_second_writer_puts_into_a_pipe_is_not_dropped_in_silence(self):
        os.mkfifo(self.directory / "pipe")
        with self.started([*launcher(3), *self.faulty("stop-at-death"), "count", "pipe", "--dump",
                           "dump", "--kill", "2@counting"]) as job:
            self.write("pipe", fasta(self.reads[:20]))
            victim = self.stopped_process()
            self.write("pipe", fasta(self.reads[20:]))
            os.kill(victim, signal.SIGKILL)
            self.assertIn("pipe got more after its end", finish(job).stderr)
        self.assertNotIn("dump", self.files())

    def test_a_copy_may_be_touched(self):
        self.assert_all_is_counted(self.count_copies_while("touch -d @1 0/reads.fa 1/reads.fa"))

    def test_a_copy_must_keep_its_content(self):
        result = self.count_copies_while(
            "tr A C <0/reads.fa >newer.fa && cat newer.fa 1<>0/reads.fa && cat newer.fa 1<>1/reads.fa")
        self.assert_one_error(result, "reads.fa (on .* changed during the run|is not the same file)")

    def gzip_and_an_offset_of_bases(self):
        """Only the checksum can tell if the lowest bit there is flipped."""
        text = fasta([random_bases(self.rng, 6_000_000)], 1000).encode()
        packer = zlib.compressobj(6, zlib.DEFLATED, 31, 8, zlib.Z_HUFFMAN_ONLY)
        packed = packer.compress(text) + packer.flush()
        any_base = bytes.maketrans(b"CGT", b"AAA")

        def changes_only_bases(at):
            damaged = packed[10:at] + bytes([packed[at] ^ 1]) + packed[at + 1:]
            inflated = zlib.decompressobj(-15).decompress(damaged)
            return inflated.translate(any_base) == text.translate(any_base)

        return packed, next(filter(changes_only_bases, itertools.count(len(packed) // 2)))

    def test_damage_that_only_the_checksum_shows_does_not_outlast_a_loss(self):
        """The file's digests stay the same, so what was filed before the loss would be kept."""
        packed, offset = self.gzip_and_an_offset_of_bases()
        damaged = packed[:offset] + bytes([packed[offset] ^ 1]) + packed[offset + 1:]
        # Each is counted by another method.
        for k in (9, 21):
            result = self.attempt([*launcher(5), KMER, "count", "-k", k, self.write("reads.gz", damaged),
                                   "--dump", "dump", "--kill", "2@counting"])
            self.assert_one_error(result, "incorrect data check")
            self.assertNotIn("dump", self.files())

    def test_damage_that_one_process_has_read_does_not_outlast_its_loss(self):
        packed, offset = self.gzip_and_an_offset_of_bases()
        for k in (9, 21):
            result = self.attempt([*launcher(5), *self.faulty("misread", offset=offset), "count", "-k",
                                   k, self.write("reads.gz", packed), "--dump", "dump", "--kill",
                                   "2@counting"])
            self.assert_one_error(result, "a host has misread it")
            self.assertNotIn("dump", self.files())


class ErrorsBehindLosses(FaultTest):
    """An abort counts for nothing once the job has settled on a loss."""

    def assert_stops(self, result, pattern):
        self.assertTrue((self.notes / "struck").exists())
        self.assertRegex(result.stderr, pattern)
        self.assertNotEqual(result.returncode, 0)
        self.assertNotIn("histo", self.files())

    def test_a_refused_slab(self):
        self.write("reads.fa", fasta(self.reads) * 13_000)
        count = ["count", "reads.fa", "--histo-max", 100_000, "--histo"]
        self.assertEqual(self.attempt([*launcher(3), KMER, *count, "expected"]).returncode, 0)
        result = self.attempt([*launcher(3), *self.faulty("refuse-slab"), *count, "histo"])
        self.assertTrue((self.notes / "struck").exists())
        self.assertRegex(result.stderr, "lost rank 1 .*ran out of memory")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(self.read("histo"), self.read("expected"))

    def test_a_refused_descriptor_costs_only_that_process(self):
        self.write("reads.fa", fasta(self.reads) * 100)
        count = ["count", *["reads.fa"] * 9, "--allow-repeats", "--histo"]
        self.kmer(*count, "expected")
        with self.started([*launcher(3), *self.faulty("stop-at-read"), *count, "histo"]) as job:
            reader = self.stopped_process()
            resource.prlimit(reader, resource.RLIMIT_NOFILE, (3, 3))
            os.kill(reader, signal.SIGCONT)
            result = finish(job)
        self.assertIn("lost rank", result.stderr)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(self.read("histo"), self.read("expected"))

    def test_a_refused_conveyor_after_a_regroup(self):
        self.assert_stops(self.attempt([*launcher(5), *self.faulty("refuse-conveyor"), "count",
                                        "reads.fa", "--histo", "histo", "--kill", "1@counting"]),
                          "memory")


class EveryAllocation(FaultTest):
    """Rank 1 is refused one allocation, at each place in the program in turn."""

    def sweep(self, *arguments):
        """The arguments end with the option for the output."""
        self.write("reads.fa", fasta(self.reads * 2))
        name = "out.fa" if arguments[0] == "unitigs" else "out.txt"
        self.kmer(*arguments, name, shape=(4, 1))
        right = sorted(self.read(name).splitlines())

        def is_struck(faults, site):
            with tempfile.TemporaryDirectory() as notes:
                output = pathlib.Path(notes, name)
                result = self.attempt([*launcher(4), "--no-pin",
                                       *self.faulty(faults, notes, site=site), *arguments, output])
                story = f"{faults} {site}: {result.stderr}"
                if output.exists():
                    self.assertTrue(sorted(output.read_text().splitlines()) == right, story)
                else:
                    self.assertNotEqual(result.returncode, 0, story)
                    self.assertRegex(result.stderr, "relay-kmer: .*(memory|bad_alloc)", story)
                return pathlib.Path(notes, "struck").exists()

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            for faults in ("refuse-site", "refuse-site loss-first"):
                for first in itertools.count(step=16):
                    sites = range(first, first + 16)
                    if not any(list(pool.map(is_struck, itertools.repeat(faults), sites))):
                        break
                self.assertGreater(first, 16)


class AllocationsInCount(EveryAllocation):
    def test_through_a_regroup(self):
        self.sweep("count", "reads.fa", "--kill", "3@counting", "--dump")


class AllocationsInUpdates(EveryAllocation):
    def test_resumable(self):
        self.sweep("count", "reads.fa", "--updates", "--resume", "--dump")


class AllocationsInUnitigs(EveryAllocation):
    def test_with_cleaning(self):
        self.sweep("unitigs", "--min-count", 2, "reads.fa", "--clean", "-o")


class PauseLimit(FaultTest):
    """A process that is at work is not paused, however long it goes without an epoch."""

    def assert_none_is_named(self, faults, *arguments):
        result = self.succeed([*launcher(4), "--pause-limit", 5, *self.faulty(faults), *arguments])
        self.assertNotIn("regroup", result.stderr)

    def test_indexing(self):
        member = gzip.compress(fasta([random_bases(self.rng, 1_000_000)]).encode(), 1)
        self.assert_none_is_named("slow-read", "count", "-k", 5, self.write("in.gz", member * 14))

    def test_syncing(self):
        self.assert_none_is_named("slow-sync", "count", "reads.fa", "--dump", "dump")

    def test_printing_for_longer_than_a_disk_may_be_silent(self):
        self.write("in.fa", fasta([random_bases(self.rng, 300_030)]))
        sip = ("for _ in $(seq 66); do dd bs=128k count=1 iflag=fullblock status=none; "
               "sleep 0.5; done; cat")
        result = self.succeed(["bash", "-o", "pipefail", "-c", f'"$@" | ({sip}) | wc -l', "-",
                               *launcher(3), "--pause-limit", 5, KMER, "count", "in.fa", "--dump",
                               "-"])
        self.assertEqual(int(result.stdout), 300_000)

    def test_syncing_a_checkpoint(self):
        self.assert_none_is_named("slow-sync", "unitigs", "reads.fa", "-o", "out.fa", "--checkpoint",
                                  "kept", "--min-count", 2)

    def test_a_checkpoint_that_is_never_synced_does_not_hold_the_job(self):
        with self.started([*launcher(4), "--pause-limit", 3, *self.faulty("endless-sync"), "unitigs",
                           "reads.fa", "--min-count", 2, "-o", "out.fa", "--checkpoint",
                           "kept"]) as job:
            wait_until(lambda: (self.directory / "out.fa").exists(), "the others have published", 90)
            os.kill(int((self.notes / "struck").read_text()), signal.SIGKILL)
            self.assertRegex(finish(job).stderr, "lost rank 2")

    def test_a_disk_that_never_answers_does_not_hold_the_job(self):
        with self.started([*launcher(4), "--pause-limit", 3, *self.faulty("endless-sync"), "count",
                           "reads.fa", "--dump", "counts", "--parts"]) as job:
            wait_until(lambda: "counts.manifest" in self.files(), "the others have published", 90)
            os.kill(int((self.notes / "struck").read_text()), signal.SIGKILL)
            finish(job)
        self.assert_same_lines(self.read_parts("counts"), self.dump)


if __name__ == "__main__":
    unittest.main()
