"""Where the ranks of another launcher look for their invitation."""

import os
import pwd
import secrets
import unittest

import programs
from harness import ONE_EPOCH


class JoinFolder(unittest.TestCase):
    def test_without_home_it_is_in_the_home_of_the_account(self):
        try:
            home = pwd.getpwuid(os.geteuid()).pw_dir
        except KeyError:
            self.skipTest("this user has no account")
        # Rank 1 only reads, and says where as it gives up.
        variables = {"PMIX_NAMESPACE": secrets.token_hex(), "OMPI_COMM_WORLD_SIZE": "2",
                     "OMPI_COMM_WORLD_RANK": "1", "RELAY_STARTUP_TIMEOUT_S": "0.1"}
        result = programs.run(["env", "-u", "HOME", "-u", "RELAY_JOIN_DIR", ONE_EPOCH], variables)
        self.assertIn(os.path.join(home, ".relay"), result.stderr)


if __name__ == "__main__":
    unittest.main()
