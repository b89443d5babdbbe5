"""A program may unload the library after its job, and its exit code still reaches the launcher.

Usage: unloading_test.py LIBRARY
"""

import sys

import programs

PROGRAM = """
import _ctypes, ctypes, sys
library, job = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
assert library.relay_job_join(None, ctypes.byref(job)) == 0
library.relay_job_free(job)
_ctypes.dlclose(library._handle)
sys.exit(int(sys.argv[2]))
"""

for code in (0, 3):
    ended = programs.run([*programs.launcher(2, 1), "sh", "-c", '"$@"; echo $?', "sh",
                          sys.executable, "-c", PROGRAM, sys.argv[1], str(code)])
    assert ended.stdout.split() == [str(code)] * 2, ended
    assert ended.returncode == (1 if code else 0), ended
