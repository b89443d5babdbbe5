"""Follows one page as a reader would: saves its files, runs its commands and compares the output.

    samples_test.py docs/tutorial.md
"""

import contextlib
import re
import shutil
import subprocess
import sys

from markdown import Page
from programs import SOURCE, port_reservation, skip_script
from user import BUILD, User

FRAMES = SOURCE / "tests/docs/frames"
SHOWN_ONLY = {"text", "json"}
OUTSIDE_PROGRAMS = ["mpicxx", "mpirun", "oshcc", "oshrun"]
LAUNCH = "relay run -n 4 --emulate-nodes 2"
SAMPLE_PORT = ":7000"

# What the tutorial's first step leaves a reader with. Open MPI is allowed more ranks than cores.
SETUP = """set -euo pipefail
export PATH=~/.local/bin:$PATH
export PKG_CONFIG_PATH=$(dirname "$(find ~/.local -name relay.pc)")
export PYTHONPATH=~/python OPENBLAS_NUM_THREADS=1 OMPI_MCA_rmaps_base_oversubscribe=1
"""


class Reading:
    """A page as one shell script, in which each step's output goes to a file of its own."""

    def __init__(self, page):
        self.page = page
        self.files = {}
        self.steps = []
        self.reservations = []
        self.expected = []  # Pairs of a step's number and a block of output.
        for block in page.blocks():
            self.take(block)
        if "samples.py" in self.files:
            self.steps.append(f"{LAUNCH} python samples.py")
        self.add_frames()
        self.check_files_are_used()

    def take(self, block):
        if block.file_name:
            self.files[block.file_name] = block.text
        elif block.is_output:
            self.expected.append((len(self.steps) - 1, block))
        elif block.language == "sh":
            self.reservations.append(port_reservation())
            port = self.reservations[-1].getsockname()[1]
            self.steps.append(block.text.replace(SAMPLE_PORT, f":{port}"))
        elif block.language == "python":
            self.files["samples.py"] = self.files.get("samples.py", "") + block.text
        elif block.language not in SHOWN_ONLY:
            sys.exit(f"{self.page.path}:{block.line}: this is not tested. See CONTRIBUTING.md")

    def add_frames(self):
        """frames/PAGE.*cpp are programs that include the page's fragments."""
        if not any(name.endswith(".inc") for name in self.files):
            return
        for frame in sorted(FRAMES.glob(f"{self.page.path.stem}.*cpp")):
            self.files[frame.name] = frame.read_text()
            self.steps.append(f"c++ -std=c++20 -Wall -Wextra -Werror {frame.name} -o frame "
                              f"$(pkg-config --cflags --libs relay)\n{LAUNCH} ./frame")

    def check_files_are_used(self):
        uses = "".join([*self.steps, *self.files.values()])
        for name in self.files:
            if ("cmake -S ." if name == "CMakeLists.txt" else name) not in uses:
                sys.exit(f"{self.page.path}: nothing builds {name}. See CONTRIBUTING.md")

    def needs(self, program):
        return any(re.search(rf"(^| ){program} ", step, re.M) for step in self.steps)

    def script(self):
        steps = [f"{{\n{step}\n}} > ~/step-{number}.out 2>&1\n"
                 for number, step in enumerate(self.steps)]
        return SETUP + "".join(steps)


def skip_if_something_is_missing(reading):
    missing = [name for name in OUTSIDE_PROGRAMS if reading.needs(name) and not shutil.which(name)]
    if reading.needs("python") and not (BUILD / "python/relay").exists():
        missing.append("a build with RELAY_BUILD_PYTHON")
    if missing:
        skip_script(f"the samples of {reading.page.path} need {', '.join(missing)}")


def furnish(user, reading):
    prefix = user.home / ".local"
    subprocess.run(["cmake", "--install", BUILD, "--prefix", prefix], check=True,
                   stdout=subprocess.DEVNULL)
    for folder in ["examples", "scripts"]:
        user.copy(SOURCE / folder, folder)
    if reading.needs("python"):
        user.copy(BUILD / "python/relay", "python/relay")
        # A link would lose sight of the venv that this interpreter may be in.
        (prefix / "bin/python").write_text(f'#!/bin/sh\nexec "{sys.executable}" "$@"\n')
        (prefix / "bin/python").chmod(0o755)
    for name, text in reading.files.items():
        (user.home / name).write_text(text)
    user.take(user.home)


def follow(user, reading):
    ended = user.attempt("bash", "-c", reading.script())
    outputs = []
    for number, step in enumerate(reading.steps):
        path = user.home / f"step-{number}.out"
        if path.exists():
            outputs.append(path.read_text())
            print(f"$ {step.strip()}\n{outputs[-1]}")
    if ended.returncode != 0:
        sys.exit(f"{reading.page.path}: the last step above failed\n{ended.stderr}")
    for number, block in reading.expected:
        for line in block.text.splitlines():
            if line not in outputs[number].splitlines():
                sys.exit(f"{reading.page.path}:{block.line}: this was not printed: {line}")


def main(page_name):
    reading = Reading(Page(SOURCE / page_name))
    if not reading.steps:
        return
    skip_if_something_is_missing(reading)
    with contextlib.ExitStack() as cleanups:
        user = User(cleanups.callback)
        furnish(user, reading)
        follow(user, reading)


if __name__ == "__main__":
    main(sys.argv[1])
