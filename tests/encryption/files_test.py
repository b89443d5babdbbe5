"""Commits are illegible with a key, open in any later job that has it, and in no other."""

import unittest

from programs import launcher, program, run, skip_case, temporary_folder
from subject import NOTE, assert_right, new_key


class Files(unittest.TestCase):
    def setUp(self):
        self.directory = temporary_folder(self) / "saved"
        self.key = new_key(self)

    def job(self, phases, key, *flags, processes=2, **variables):
        return run([*launcher(processes, processes), "--checkpoint-dir", self.directory, *flags,
                    *(["--key-file", key] if key else []), program("encryption-subject"), phases],
                   variables)

    def commits(self):
        return {path: path.read_bytes() for path in self.directory.glob("commit-*/*")}

    def assert_refused(self, words, key, *flags):
        before = self.commits()
        result = self.job(3, key, *flags)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(words, result.stderr)
        self.assertNotIn("right", result.stdout)
        self.assertEqual(self.commits(), before)

    def test_a_later_job_of_another_size_opens_what_nobody_else_can_read(self):
        assert_right(self, [self.job(2, self.key)], 2)
        self.assertEqual({data[:8] for data in self.commits().values()}, {b"RELAYEN1"})
        self.assertNotIn(NOTE, b"".join(self.commits().values()))
        assert_right(self, [self.job(4, self.key, "--resume=2", processes=3)], 4)
        self.assertNotIn(NOTE, b"".join(self.commits().values()))

    def test_without_the_right_key_a_job_is_refused_and_harms_nothing(self):
        self.job(2, self.key)
        for flags in [["--resume"], []]:
            self.assert_refused("is encrypted. Give the key", None, *flags)
            self.assert_refused("was encrypted with another key", new_key(self), *flags)
        assert_right(self, [self.job(3, self.key, "--resume=2")], 3)

    def test_a_job_with_a_key_believes_no_plain_commit(self):
        self.job(2, None)
        self.assertIn(NOTE, b"".join(self.commits().values()))
        self.assert_refused("is not encrypted", self.key, "--resume")

    def test_an_altered_byte_is_named(self):
        self.job(2, self.key)
        path, data = max(self.commits().items(), key=lambda item: len(item[1]))
        path.write_bytes(data[:1000] + bytes([data[1000] ^ 1]) + data[1001:])
        self.assert_refused(f"{path} is damaged, cut short or altered", self.key, "--resume")

    def test_relay_inspect_verifies_with_the_key_and_asks_for_it(self):
        self.job(1, self.key)
        inspect = [program("relay"), "inspect", self.directory]
        self.assertEqual(run([*inspect, "--key-file", self.key]).returncode, 0)
        result = run(inspect)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("is encrypted. Give the key", result.stdout + result.stderr)

    def test_ucx_is_refused(self):
        result = self.job(1, self.key, RELAY_FABRIC="ucx")
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("links over UCX can't be encrypted", result.stderr)

    def test_a_process_whose_wrapper_drops_the_key_is_refused(self):
        result = run([*launcher(1), "--key-file", self.key, "env", "-u", "RELAY_KEY_FILE",
                      program("encryption-subject"), 1])
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("its launcher encrypts, and this one has no key", result.stderr)

    def test_relay_kmer_puts_no_plain_temporary_file_on_a_disk(self):
        folder = self.directory.parent
        if run(["stat", "-f", "-c", "%T", folder]).stdout.strip() in ("tmpfs", "ramfs"):
            skip_case(self, "this needs a temporary folder on a disk")
        reads = folder / "reads.fa"
        reads.write_text(">one\n" + "GATTACA" * 10 + "\n")
        count = [*launcher(1), "--key-file", self.key, program("relay-kmer"), "count"]
        for words in [[reads, "--dump", "-"], [reads, "--dump", "counts", "--sorted"],
                      ["-", "--dump", "counts"]]:
            for place, is_refused in [(folder, True), ("/dev/shm", False)]:
                with reads.open() as piped:
                    result = run(["sh", "-c", 'cat | "$@"', "sh", *count, *words],
                                 {"TMPDIR": str(place)}, stdin=piped, cwd=folder)
                self.assertEqual(result.returncode != 0, is_refused, result.stderr)
                self.assertEqual("would lie unencrypted" in result.stderr, is_refused)


if __name__ == "__main__":
    unittest.main()
