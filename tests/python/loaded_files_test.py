"""A job compares what its processes have really loaded, wherever it came from, and whenever."""

import os
import py_compile
import shutil
import sys
import unittest
import zipfile

import programs

CLOSER = programs.program("plugin-closer")
JOIN = "import relay\njob = relay.Job.join()\n"

# Rank 0 prints the weights of those that are left. `before_phase` may be replaced.
COMMITS = """
checkpoints = relay.Checkpoints()
def attempt(job):
    updates = relay.Updates(job)
    total = relay.Array(updates, size=1)
    for phase in relay.State(checkpoints, updates).phases(3):
        before_phase(job, phase)
        if phase == 2:
            total.add([0], weight())
    if job.rank == 0:
        print(total.local[0])
job.run_with_recovery(attempt)
"""
CALM = "def before_phase(job, phase): pass\n"

MODULE = "def weight(): return __import__('model').WEIGHT\n"
BY_ITS_PATH = """
def weight(path="model.py"):
    global module
    import importlib.util as util
    spec = util.spec_from_file_location("plugin", path)
    module = util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module.WEIGHT
"""
LIBRARY = """
def weight(path="./libweight.so"):
    import ctypes
    return ctypes.c_int.in_dll(ctypes.CDLL(path), "weight").value
"""
CLOSED_LIBRARY = """
def weight(path="./libweight.so"):
    import _ctypes, ctypes
    library = ctypes.CDLL(path)
    found = ctypes.c_int.in_dll(library, "weight").value
    _ctypes.dlclose(library._handle)
    return found
"""
# Rank 1 is killed in phase 1, and rank 2 in phase 2.
REMADE_KERNEL = """
import os, shutil
checkpoints = relay.Checkpoints()
def count(job):
    updates = relay.Updates(job)
    for phase in relay.State(checkpoints, updates).phases(4):
        if os.path.exists("kernel.so"):
            weight("./kernel.so")
        shutil.copy(kernels[phase % 2], "kernel.so")
        if job.rank == phase == job.generation + 1 < 3:
            os.kill(os.getpid(), 9)
    return job.size
size = job.run_with_recovery(count)
if job.rank == 0:
    print(size)
"""
# Hosts have it in different folders of their search paths.
LAZY_MODULE = """
import importlib.util as util, os, sys
folder = "packages-" + os.environ["RELAY_RANK"]
os.mkdir(folder)
os.rename("model.py", folder + "/model.py")
sys.path.append(folder)
spec = util.find_spec("model")
spec.loader = util.LazyLoader(spec.loader)
model = sys.modules["model"] = util.module_from_spec(spec)
spec.loader.exec_module(model)
def weight(): return model.WEIGHT
"""


class LoadedFilesTest(unittest.TestCase):
    """Each rank runs in a folder of its own."""

    def launch(self, script, weights, *flags, prepare=None,
               program=(sys.executable, "-B", "script.py"), **variables):
        folder = programs.temporary_folder(self)
        for rank, weight in enumerate(weights):
            own = folder / str(rank)
            own.mkdir()
            (own / "script.py").write_text(script)
            (own / "model.py").write_text(f"WEIGHT = {weight}\n")
            shutil.copy(programs.program(f"libweight-{weight}.so"), own / "libweight.so")
            if prepare:
                prepare(own)
        in_own_folder = ["sh", "-c", 'cd $RELAY_RANK && exec "$@"', "-"]
        return programs.run([*programs.launcher(len(weights), len(weights)), *flags, *in_own_folder,
                             *program], variables, cwd=folder)

    def assert_only_the_same_pass(self, script, name, **options):
        refused = self.launch(script, [1, 2], **options)
        self.assertEqual((refused.stdout, refused.returncode != 0), ("", True), refused.stderr)
        self.assertIn(f"another build of {name}", refused.stderr)
        passed = self.launch(script, [2, 2], **options)
        self.assertEqual((passed.stdout, passed.returncode), ("4\n", 0), passed.stderr)


def zip_the_model(folder):
    with zipfile.ZipFile(folder / "model.zip", "w") as archive:
        archive.write(folder / "model.py", "model.py")
    (folder / "model.py").unlink()


def leave_a_stale_cache(folder):
    unchecked = py_compile.PycInvalidationMode.UNCHECKED_HASH
    cache = py_compile.compile(str(folder / "model.py"), invalidation_mode=unchecked)
    os.utime(cache, (1, 1))
    (folder / "model.py").write_text("WEIGHT = 3\n")


class BeforeTheJoin(LoadedFilesTest):
    def check(self, before, name, **options):
        for first in ["", "import relay\n"]:
            with self.subTest(first):
                self.assert_only_the_same_pass(first + before + JOIN + CALM + COMMITS, name,
                                               **options)

    def test_a_library_of_the_working_directory(self):
        load = LIBRARY.replace("./", "") + "weight()\n"
        self.check(load, "libweight.so",
                   LD_LIBRARY_PATH=":" + os.environ.get("LD_LIBRARY_PATH", ""))

    def test_a_library_without_a_build_id_after_a_change_of_folder(self):
        self.check(LIBRARY + "weight()\nimport os\nos.chdir('/')\n", "libweight.so")

    def test_a_library_that_is_closed_again(self):
        script = f"import relay\n{CLOSED_LIBRARY}known = weight()\ndef weight(): return known\n"
        self.assert_only_the_same_pass(script + JOIN + CALM + COMMITS, "libweight.so")
        self.assert_only_the_same_pass("", "libweight.so", program=[CLOSER, "early"])

    def test_a_module_in_an_archive(self):
        self.check("import sys\nsys.path.append('model.zip')\nimport model\n" + MODULE, "model",
                   prepare=zip_the_model)

    def test_a_module_that_is_asked_for_by_its_path(self):
        self.check(BY_ITS_PATH + "weight()\n", "model.py")

    def test_one_that_lies_beside_the_programs_folder(self):
        def move_the_program_down(folder):
            (folder / "bin").mkdir()
            (folder / "script.py").rename(folder / "bin" / "main.py")
            (folder / "script.py").write_text(
                "import os, sys\nos.chdir('bin')\n"
                "os.execv(sys.executable, [sys.executable, 'main.py'])")

        self.check(BY_ITS_PATH.replace('"model.py"', '"../model.py"') + "weight()\n", "../model.py",
                   prepare=move_the_program_down)

    def test_one_that_runpy_runs(self):
        run = "def weight(): return __import__('runpy').run_path('model.py')['WEIGHT']\nweight()\n"
        self.assert_only_the_same_pass("import relay\n" + run + JOIN + CALM + COMMITS, "model.py")

    def test_one_that_is_edited_or_removed_after_its_import(self):
        for change in ["open('model.py', 'w').write('WEIGHT = 2\\n')", "os.remove('model.py')"]:
            script = f"import model, os\n{change}\n" + MODULE + JOIN + CALM + COMMITS
            self.assert_only_the_same_pass("import relay\n" + script, "model")
            self.assertIn("import relay before that module", self.launch(script, [1, 2]).stderr)

    def test_a_wrapper_may_put_the_files_in_place(self):
        ran = self.launch("import model\n" + MODULE + JOIN + CALM + COMMITS, [2, 2],
                          "sh", "-c", 'sleep 0.1; touch $RELAY_RANK/model.py; exec "$@"', "-")
        self.assertEqual(ran.stdout, "4\n", ran.stderr)


class AfterTheJoin(LoadedFilesTest):
    def test_a_module(self):
        self.assert_only_the_same_pass(JOIN + MODULE + CALM + COMMITS, "model")

    def test_one_that_no_finder_is_asked_for(self):
        self.assert_only_the_same_pass(JOIN + BY_ITS_PATH + CALM + COMMITS, "model.py")

    def test_one_whose_cache_runs_in_its_place(self):
        self.assert_only_the_same_pass(JOIN + MODULE + CALM + COMMITS, "model",
                                       prepare=leave_a_stale_cache)

    def test_one_that_another_process_had_before_the_join(self):
        early = "import os\nif os.environ['RELAY_RANK'] == '0': import model\n"
        self.assert_only_the_same_pass(early + JOIN + MODULE + CALM + COMMITS, "model")

    def test_a_library(self):
        self.assert_only_the_same_pass(JOIN + LIBRARY + CALM + COMMITS, "libweight.so")

    def test_one_that_is_closed_before_the_commit(self):
        self.assert_only_the_same_pass(JOIN + CLOSED_LIBRARY + CALM + COMMITS, "libweight.so")
        self.assert_only_the_same_pass("", "libweight.so", program=[CLOSER, "late"])

    def test_a_module_that_is_loaded_lazily(self):
        self.assert_only_the_same_pass(JOIN + LAZY_MODULE + CALM + COMMITS, "model")

    def test_closed_or_lazy_files_may_differ_if_they_are_asked_for_by_their_paths(self):
        by_path = LAZY_MODULE.replace("sys.path.append(folder)", "").replace(
            'find_spec("model")', 'spec_from_file_location("model", folder + "/model.py")')
        own = ("import os, relay\nown = os.environ['RELAY_RANK'] + '/libweight.so'\n"
               "weight.__defaults__ = (own,)\nweight()\n")

        def move_it_down(folder):
            os.renames(folder / "libweight.so", folder / folder.name / "libweight.so")

        for script in (JOIN + by_path, CLOSED_LIBRARY + own + JOIN):
            ran = self.launch(script + CALM + COMMITS, [1, 2], prepare=move_it_down)
            self.assertEqual(ran.stdout, "3\n", ran.stderr)

    def test_so_may_libraries_that_the_program_makes_and_closes(self):
        makes = ("import relay, shutil\nshutil.copy('libweight.so', 'kernel.so')\n"
                 "weight.__defaults__ = ('./kernel.so',)\nweight()\n")
        ran = self.launch(CLOSED_LIBRARY + makes + JOIN + CALM + COMMITS, [1, 2])
        self.assertEqual(ran.stdout, "3\n", ran.stderr)

    def test_so_may_those_that_replacements_find_from_different_phases(self):
        kernels = [str(programs.program(f"libweight-{weight}.so")) for weight in (1, 2)]
        script = JOIN + CLOSED_LIBRARY + f"kernels = {kernels}\n" + REMADE_KERNEL
        ran = self.launch(script, [1, 1, 1], "--restart")
        self.assertEqual(ran.stdout, "3\n", ran.stderr)

    def test_files_of_one_name_may_differ_if_they_are_asked_for_by_their_paths(self):
        for load, file in [(BY_ITS_PATH, "model.py"), (LIBRARY, "libweight.so")]:
            own = ("import os\nrank = os.environ['RELAY_RANK']\nos.mkdir(rank)\n"
                   f"os.rename('{file}', rank + '/{file}')\n"
                   f"weight.__defaults__ = (rank + '/{file}',)\n")
            ran = self.launch(JOIN + load + own + CALM + COMMITS, [1, 2])
            self.assertEqual(ran.stdout, "3\n", ran.stderr)

    def test_a_job_may_allow_them(self):
        ran = self.launch(JOIN + MODULE + CALM + COMMITS, [1, 2], "--commands-differ")
        self.assertEqual(ran.stdout, "3\n", ran.stderr)

    def test_a_newcomer_that_differs_later_is_lost_with_its_updates(self):
        dies_once = ("def before_phase(job, phase):\n"
                     "    if (job.generation, job.rank, phase) == (0, 2, 1):\n"
                     "        __import__('signal').raise_signal(9)\n")
        for weights, total in [([1, 1, 2], "2\n"), ([1, 1, 1], "3\n")]:
            ran = self.launch(JOIN + MODULE + dies_once + COMMITS, weights,
                              "--restart", "--max-restarts", 1)
            self.assertEqual(ran.stdout, total, ran.stderr)
            self.assertEqual("another build of model" in ran.stderr, 2 in weights)


if __name__ == "__main__":
    unittest.main()
