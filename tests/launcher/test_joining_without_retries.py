"""A regroup that only admits a host is no retry, so no limit on retries keeps that host out."""

import unittest

from test_joining import JoiningTest


class WithoutRetries(JoiningTest):
    def test_a_host_is_added_at_the_next_commit(self):
        self.start_job(2, "--max-regroups", 0)
        self.join(2, self.address_by(1), "--max-regroups", 0)
        self.release()
        self.assert_ends(6)


if __name__ == "__main__":
    unittest.main()
