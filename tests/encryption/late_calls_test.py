"""Relay can be called from a global's destructor and from a thread's end, with a key too."""

import unittest

from programs import clean_environment, launcher, program, run
from subject import new_key


class LateCalls(unittest.TestCase):
    def assert_right(self, case, *wrapper):
        result = run([*launcher(2, 2), "--key-file", new_key(self), *wrapper,
                      program("encryption-late-calls"), case])
        self.assertEqual((result.returncode, result.stdout.split()), (0, ["right"] * 2),
                         result.stderr)

    def test_a_global_sends(self):
        self.assert_right("send")

    def test_a_thread_local_sends(self):
        self.assert_right("thread")

    def test_a_global_regroups(self):
        self.assert_right("regroup")

    def test_a_global_joins_a_second_job(self):
        result = run([program("encryption-late-calls"), "join"], env=clean_environment())
        self.assertEqual((result.returncode, result.stdout), (0, "right\n"), result.stderr)

    def test_the_program_has_used_openssl_first(self):
        self.assert_right("openssl")

    def test_and_has_named_its_key_only_then(self):
        hide_the_key = 'FETCHED_KEY=$RELAY_KEY_FILE exec env -u RELAY_KEY_FILE "$@"'
        self.assert_right("openssl", "sh", "-c", hide_the_key, "-")


if __name__ == "__main__":
    unittest.main()
