"""The build of a Python program is its main script, and the modules that it has imported."""

import struct
import sys
import unittest
from pathlib import Path

import programs

BUILD_ID_NOTE = struct.pack("=I", 3) + b"GNU\0"

# One write, so that the ranks' lines do not mix.
SCRIPT = "import os, relay\nos.write(1, b'%d\\n' % relay.Job.join().size)\n"

# Rank 0 prints the sum of the steps of those that are left.
EDITS_ITS_MODULE = """
import os, helper, relay
def attempt(job):
    if job.generation == 0 and job.rank == 1:
        with open("helper.py", "w") as module:
            module.write("step = 20")
        os.kill(os.getpid(), 9)
    total = relay.Collectives(job).all_reduce(helper.step)
    if job.rank == 0:
        print(total)
relay.Job.join().run_with_recovery(attempt)
"""

# Rank 1 comes back. By then the file `next` has taken the place of the one that has `step`.
LOADS_LATE = """
import ctypes, os, relay
job = relay.Job.join()
step = {load}
def attempt(job):
    relay.Collectives(job).barrier()
    if job.generation == 0 and job.rank == 1:
        os.replace("next", "{file}")
        os.kill(os.getpid(), 9)
    total = relay.Collectives(job).all_reduce(step)
    if job.rank == 0:
        print(total)
job.run_with_recovery(attempt)
"""


class Builds(unittest.TestCase):
    def launch(self, scripts, *flags, words=("script.py",), modules=("", "")):
        folder = programs.temporary_folder(self)
        for rank, script in enumerate(scripts):
            package = folder / str(rank) / "package"
            package.mkdir(parents=True)
            (package / "__init__.py").write_text("import relay\n")
            (package / "__main__.py").write_text(script)
            (folder / str(rank) / "script.py").write_text(script)
            (package / "helper.py").write_text(modules[rank])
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

    def test_an_edited_module_is_refused_unless_the_job_allows_it(self):
        scripts, modules = ["import package.helper\n" + SCRIPT] * 2, ["step = 1\n", "step = 2\n"]
        refused = self.launch(scripts, modules=modules)
        self.assertEqual((refused.stdout, refused.returncode != 0), ("", True))
        self.assertIn("another build of package.helper", refused.stderr)
        allowed = self.launch(scripts, "--commands-differ", modules=modules)
        self.assertEqual(allowed.stdout.split(), ["2", "2"])

    def test_ranks_may_import_different_modules(self):
        script = "import os\nif os.environ['RELAY_RANK'] == '1': import package.helper\n" + SCRIPT
        ran = self.launch([script] * 2, modules=["step = 1\n", "step = 2\n"])
        self.assertEqual(ran.stdout.split(), ["2", "2"])

    def test_a_lazy_module_stays_unloaded(self):
        script = (
            "import importlib.util as util, sys\n"
            "spec = util.find_spec('package.helper')\n"
            "spec.loader = util.LazyLoader(spec.loader)\n"
            "sys.modules[spec.name] = util.module_from_spec(spec)\n"
            "spec.loader.exec_module(sys.modules[spec.name])\n") + SCRIPT
        ran = self.launch([script] * 2, modules=["print('loaded')\n"] * 2)
        self.assertEqual(ran.stdout.split(), ["2", "2"])

    def test_a_replacement_is_refused_once_a_module_has_been_edited(self):
        folder = programs.temporary_folder(self)
        (folder / "helper.py").write_text("step = 1\n")
        (folder / "script.py").write_text(EDITS_ITS_MODULE)
        ran = programs.run([*programs.launcher(2, 1), "--restart", "--max-restarts", 1,
                            sys.executable, "-B", "script.py"], cwd=folder)
        self.assertEqual(ran.stdout.split(), ["1"], ran.stderr)
        self.assertIn("another build of helper", ran.stderr)

    def restart_with_late(self, load, file, first, second):
        folder = programs.temporary_folder(self)
        (folder / file).write_bytes(first)
        (folder / "next").write_bytes(second)
        (folder / "script.py").write_text(LOADS_LATE.format(load=load, file=file))
        return programs.run([*programs.launcher(2, 1), "--restart", "--max-restarts", 1,
                             sys.executable, "-B", "script.py"], cwd=folder)

    def assert_only_the_same_comes_back(self, load, file, content, edited):
        refused = self.restart_with_late(load, file, content, edited)
        self.assertEqual(refused.stdout.split(), ["1"], refused.stderr)
        self.assertRegex(refused.stderr, f"another build of .*/{file}")
        admitted = self.restart_with_late(load, file, content, content)
        self.assertEqual(admitted.stdout.split(), ["2"], admitted.stderr)

    def test_also_if_it_is_imported_after_the_join(self):
        self.assert_only_the_same_comes_back("__import__('helper').step", "helper.py",
                                             b"step = 1\n", b"step = 20\n")

    def test_or_a_library_that_is_opened_then(self):
        # Any library will do that has a build id, and runs no code of its own.
        maps = Path("/proc/self/maps").read_text().split()
        library = Path(next(word for word in maps if "/libm.so" in word)).read_bytes()
        edited = bytearray(library)
        edited[library.index(BUILD_ID_NOTE) + len(BUILD_ID_NOTE)] ^= 1
        self.assert_only_the_same_comes_back("ctypes.CDLL('./libstep.so').abs(-1)", "libstep.so",
                                             library, edited)


if __name__ == "__main__":
    unittest.main()
