"""No slip turns encryption off, and a host's settings for OpenSSL don't stop a job."""

import re
import unittest

from programs import (finish, launcher, new_job, program, reserve_port, run, started,
                      temporary_folder)
from subject import assert_right, new_key

OPENSSL_CNF = "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"


def subject():
    return [program("encryption-subject"), 1]


class Settings(unittest.TestCase):
    def test_no_flag_of_the_launcher_takes_an_empty_value(self):
        usage = run([program("relay"), "run", "--help"]).stdout
        flags = set(re.findall(r"^  (--[\w-]+) [A-Z]", usage, re.M))
        self.assertLessEqual({"--key-file", "--secret-file", "--checkpoint-dir", "--name"}, flags)
        for flag in flags:
            with self.subTest(flag):
                result = run([program("relay"), "run", "-n", 1, flag, "", *subject()])
                self.assertNotEqual(result.returncode, 0)
                self.assertIn(flag, result.stderr)

    def test_nor_does_that_of_inspect(self):
        result = run([program("relay"), "inspect", "--key-file", "", temporary_folder(self)])
        self.assertIn("--key-file: is empty", result.stderr)

    def test_an_empty_variable_is_no_wish_to_do_without_a_key(self):
        for start, variables in [(launcher(1), {}), ([], {"RELAY_LAUNCHER": "none"})]:
            result = run([*start, *subject()], variables | {"RELAY_KEY_FILE": ""})
            self.assertNotEqual(result.returncode, 0)
            self.assertIn("RELAY_KEY_FILE is empty", result.stderr)

    def test_blanks_around_a_secret_do_not_count(self):
        variables, port = new_job(), reserve_port(self)

        def command(host, text):
            secret = new_key(self)
            secret.write_text(text)
            return [program("relay"), "run", "-n", 1, "--nodes", 2, "--node-rank", host,
                    "--rendezvous", f"127.0.0.1:{port}", "--secret-file", secret, *subject()]

        with started(command(0, "a-secret-of-this-test\n"), variables) as first:
            second = run(command(1, "a-secret-of-this-test \r\n"), variables)
            assert_right(self, [second, finish(first)], 1)

    def test_the_hosts_defaults_for_tls_do_not_count(self):
        settings = temporary_folder(self) / "openssl.cnf"
        for line in ["RecordPadding = 4096", "VerifyMode = Peer", "Protocol = -TLSv1.3",
                     "CipherString = DEFAULT@SECLEVEL=4"]:
            with self.subTest(line):
                settings.write_text(OPENSSL_CNF + line + "\n")
                assert_right(self, [run([*launcher(2, 2), "--key-file", new_key(self), *subject()],
                                        {"OPENSSL_CONF": str(settings)})], 1)


if __name__ == "__main__":
    unittest.main()
