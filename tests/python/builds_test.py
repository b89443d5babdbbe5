"""The build of a Python program is its main script."""

import sys
import unittest

import programs

# One write, so that the ranks' lines do not mix.
SCRIPT = "import os, relay\nos.write(1, b'%d\\n' % relay.Job.join().size)\n"


class Builds(unittest.TestCase):
    def launch(self, scripts, *flags):
        folder = programs.temporary_folder(self)
        for rank, script in enumerate(scripts):
            (folder / str(rank)).mkdir()
            (folder / str(rank) / "script.py").write_text(script)
        in_own_folder = ["sh", "-c", 'cd $RELAY_RANK && exec "$@"', "-"]
        return programs.run([*programs.launcher(2, 1), *flags, *in_own_folder, sys.executable, "-B",
                             "script.py"], cwd=folder)

    def test_copies_of_one_script_make_a_job(self):
        self.assertEqual(self.launch([SCRIPT, SCRIPT]).stdout.split(), ["2", "2"])

    def test_an_edited_one_is_refused_unless_the_job_allows_it(self):
        scripts = [SCRIPT, SCRIPT + "edited = True\n"]
        refused = self.launch(scripts)
        self.assertEqual((refused.stdout, refused.returncode != 0), ("", True))
        self.assertIn("another build of the program", refused.stderr)
        self.assertEqual(self.launch(scripts, "--commands-differ").stdout.split(), ["2", "2"])


if __name__ == "__main__":
    unittest.main()
