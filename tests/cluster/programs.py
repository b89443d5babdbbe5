"""Starts the built programs, which are in the directory that RELAY_BIN names."""

import contextlib
import os
import pathlib
import subprocess

TIMEOUT_S = 240


def program(name):
    return str(pathlib.Path(os.environ["RELAY_BIN"], name))


def launcher(processes, nodes=1):
    return [program("relay"), "run", "-n", str(processes), "--emulate-nodes", str(nodes)]


@contextlib.contextmanager
def started(command, **environment):
    """Runs a command with its output captured, and kills it if it outlasts the block."""
    with subprocess.Popen(command, env={**os.environ, **environment}, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def finish(process):
    stdout, stderr = process.communicate(timeout=TIMEOUT_S)
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def run(command, **environment):
    with started(command, **environment) as process:
        return finish(process)
