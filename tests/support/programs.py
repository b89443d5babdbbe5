"""Starts the built programs and waits for them, or skips a test that can't run here.

The programs are in the folder that RELAY_BIN names. add_python_test() in ../CMakeLists.txt sets it.
"""

import atexit
import contextlib
import os
import pathlib
import secrets
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest

SOURCE = pathlib.Path(__file__).resolve().parents[2]

# Only a hang takes this long: for a whole job, and for one step in it.
TIMEOUT_S = 240
PATIENCE_S = 120

# The exit code that CTest reports as a skip.
SKIPPED = 77

TCP_MD5SIG = 14


def program(name):
    return str(pathlib.Path(os.environ["RELAY_BIN"], name).resolve())


def launcher(processes, nodes=1):
    """Goes before a command, to run it as a job on this host."""
    return [program("relay"), "run", "-n", str(processes), "--emulate-nodes", str(nodes)]


def clean_environment(**additions):
    """This process's, without any setting of Relay's but those added."""
    kept = {name: value for name, value in os.environ.items() if not name.startswith("RELAY_")}
    return kept | additions


def new_job():
    """The variables that all launchers of one job across hosts need, beside its secret."""
    folder = tempfile.mkdtemp(prefix="relay-join-")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    os.chmod(folder, 0o1777)  # Some tests run the job as another user.
    return {"RELAY_JOB_NAME": secrets.token_hex(8), "RELAY_JOIN_DIR": folder}


@contextlib.contextmanager
def started(command, variables=None, **options):
    """Runs a command with its output captured, and kills it if it outlasts the block.

    `variables` are added to the environment, and `options` are those of subprocess.Popen.
    """
    usual = {"env": os.environ | (variables or {}), "text": True,
             "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([str(word) for word in command], **usual | options) as process:
        try:
            yield process
        finally:
            process.kill()


def finish(process, timeout_s=TIMEOUT_S):
    stdout, stderr = process.communicate(timeout=timeout_s)
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def run(command, variables=None, timeout_s=TIMEOUT_S, **options):
    with started(command, variables, **options) as process:
        return finish(process, timeout_s)


def wait_until(condition, what, patience_s=PATIENCE_S, interval_s=0.01):
    deadline = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(interval_s)


def state_of(pid):
    """The letter that ps shows, or Z for a process that is gone."""
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def is_alive(pid):
    return state_of(pid) != "Z"


def socket_inodes(pid):
    """Those of a process's sockets, as the text that `ss -e` shows."""
    names = []
    for descriptor in pathlib.Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It was closed just now.
            names.append(os.readlink(descriptor))
    return {name[len("socket:["):-1] for name in names if name.startswith("socket:[")}


def can_sign():
    """Whether this kernel has TCP_MD5SIG."""
    with socket.socket() as probe, contextlib.suppress(OSError):
        option = struct.pack("H126xBBHi80s", socket.AF_INET, 0, 0, 1, 0, b"k")
        probe.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, option)
        return True
    return False


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def port_reservation():
    """A socket that is bound but not listening: a job can have its port, and no other test."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("0.0.0.0", 0))
    return reservation


def reserve_port(test):
    """A port that is reserved until that test ends."""
    reservation = port_reservation()
    test.addCleanup(reservation.close)
    return reservation.getsockname()[1]


def temporary_folder(test):
    """A folder that goes when that test ends."""
    folder = tempfile.TemporaryDirectory()
    test.addCleanup(folder.cleanup)
    return pathlib.Path(folder.name)


def skip_script(why):
    print(f"SKIPPED: {why}", file=sys.stderr)
    sys.exit(SKIPPED)


def skip_case(test, why):
    """The rest of the script runs, so CTest shows no skip. Only this line tells of it."""
    print(f"SKIPPED {test.id()}: {why}", file=sys.stderr)
    raise unittest.SkipTest(why)
