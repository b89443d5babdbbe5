"""A commit takes over an older one's file only if the disk still has what was written."""

import os
import unittest

from programs import finish, launcher, program, run, started, temporary_folder


class LinkedFiles(unittest.TestCase):
    def test_damage_that_leaves_size_and_time_alone_is_not_passed_on(self):
        folder = temporary_folder(self)
        command = [*launcher(2), "--checkpoint-dir", folder / "saved"]
        story = [program("state-halves"), "constant"]
        with started([*command, *story, folder / "release"]) as job:
            self.assertEqual(job.stdout.readline(), "waiting\n")
            (path,) = folder.glob("saved/commit-*/rank-1")
            before, content = path.stat(), bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            (folder / "release").touch()
            self.assertEqual(finish(job).returncode, 0)
        self.assertTrue(list(folder.glob("saved/commit-*/rank-0-of-*")))
        resumed = run([*command, "--resume=2", *story, folder / "release"])
        self.assertEqual(resumed.stdout, f"result {sum(range(10000))} made 0\n", resumed)


if __name__ == "__main__":
    unittest.main()
