"""Runs the case of a bug that is still open, which is expected to fail. README.md has the rules.

    expect_failure.py NUMBER COMMAND...
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile

from programs import skip_script

# CI may share its machine, so there a case that is slow or loses its way is only skipped.
IS_IN_CI = "KNOWN_BUGS_IN_CI" in os.environ
LIMIT_S = 150 if IS_IN_CI else 400
# The exit code of a case that has gone wrong in a way that no load explains.
BROKEN = 99


def install(prefix):
    """Returns the environment of a user who has installed Relay there."""
    build = os.environ["RELAY_BUILD"]
    os.chmod(prefix, 0o755)  # Some cases run a stranger as another user.
    subprocess.run(["cmake", "--install", build, "--prefix", prefix], check=True,
                   stdout=subprocess.DEVNULL)
    libraries = f"{prefix}/{os.environ['RELAY_LIBDIR']}"
    kept = {name: value for name, value in os.environ.items() if not name.startswith("RELAY_")}
    return kept | {"PATH": f"{prefix}/bin:{os.environ['PATH']}:/usr/sbin:/sbin",
                   "PKG_CONFIG_PATH": f"{libraries}/pkgconfig", "LD_LIBRARY_PATH": libraries,
                   "PYTHONPATH": f"{build}/python", "PYTHONDONTWRITEBYTECODE": "1",
                   "TMPDIR": prefix}


def run_case(command, environment):
    """Returns its exit code, or None if it took too long, and what it printed."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        case = subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=output,
                                stderr=output, start_new_session=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            case.wait(LIMIT_S)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(case.pid, signal.SIGKILL)
        output.seek(0)
        return case.returncode, output.read()


def main(number, *command):
    with tempfile.TemporaryDirectory() as prefix:
        code, printed = run_case(command, install(prefix))
    print(printed)
    if code == 1 and "BUG" in printed:
        print(f"EXPECTED FAILURE: bug {number} shows.")
    elif code == 0:
        print(f"Bug {number} stayed away this time. If it is fixed, its case should go.")
    elif (code == 2 or IS_IN_CI) and code != BROKEN and "could not build" not in printed:
        skip_script(f"the case of bug {number} could not run to a verdict")
    else:
        sys.exit(f"The case of bug {number} is broken: it ended with {code}, and gave no verdict.")


if __name__ == "__main__":
    main(*sys.argv[1:])
