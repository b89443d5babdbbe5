"""relay-chaos writes nothing through a link that another user has planted."""

import os
import unittest

from programs import launcher, program, run, skip_case, temporary_folder


class Planted(unittest.TestCase):
    def test_a_link_in_a_folder_that_is_open_to_all_is_refused(self):
        shared, own = temporary_folder(self), temporary_folder(self)
        shared.chmod(0o1777)
        (shared / "link").symlink_to(own)
        try:
            os.lchown(shared / "link", 1234, 1234)
        except OSError:
            skip_case(self, "files can't be given away here")
        chaos, place = program("relay-chaos"), shared / "link/trial"
        for command in ([chaos, "run", "crash-rank-0", "--directory", place],
                        [*launcher(1), chaos, "client", place, "--seconds", 1]):
            self.assertIn("another user's link", run(command).stderr)
            self.assertEqual(list(own.iterdir()), [])


if __name__ == "__main__":
    unittest.main()
