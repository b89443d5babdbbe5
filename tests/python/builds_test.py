"""The build of a Python program is its main script."""

import sys
import unittest

import programs

# One write, so that the ranks' lines do not mix.
SCRIPT = "import os, relay\nos.write(1, b'%d\\n' % relay.Job.join().size)\n"


class Builds(unittest.TestCase):
    def launch(self, scripts, *flags, words=("script.py",)):
        folder = programs.temporary_folder(self)
        for rank, script in enumerate(scripts):
            package = folder / str(rank) / "package"
            package.mkdir(parents=True)
            (package / "__init__.py").write_text("import relay\n")
            (package / "__main__.py").write_text(script)
            (folder / str(rank) / "script.py").write_text(script)
        in_own_folder = ["sh", "-c", 'cd $RELAY_RANK && exec "$@"', "-"]
        return programs.run([*programs.launcher(2, 1), *flags, *in_own_folder, sys.executable, "-B",
                             *words], cwd=folder)

    def test_copies_of_one_script_make_a_job(self):
        self.assertEqual(self.launch([SCRIPT, SCRIPT]).stdout.split(), ["2", "2"])

    def test_an_edited_one_is_refused_unless_the_job_allows_it(self):
        scripts = [SCRIPT, SCRIPT + "edited = True\n"]
        refused = self.launch(scripts)
        self.assertEqual((refused.stdout, refused.returncode != 0), ("", True))
        self.assertIn("another build of the program", refused.stderr)
        self.assertEqual(self.launch(scripts, "--commands-differ").stdout.split(), ["2", "2"])

    def test_also_under_a_profiler_or_as_a_package(self):
        for words in (["-m", "cProfile", "-o", "profile", "script.py"], ["-m", "package"]):
            with self.subTest(words):
                self.assertEqual(self.launch([SCRIPT] * 2, words=words).stdout.split(), ["2", "2"])
                refused = self.launch([SCRIPT, SCRIPT + "edited = True\n"], words=words)
                self.assertIn("another build of the program", refused.stderr)


if __name__ == "__main__":
    unittest.main()
