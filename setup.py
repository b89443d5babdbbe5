"""Lets pip build the Python package: CMake makes its native half and the launcher.

CMAKE_ARGS holds further arguments for CMake, and CMAKE_BUILD_PARALLEL_LEVEL limits the compilers.
"""

import os
import pathlib
import re
import shlex
import shutil
import subprocess
import sys
import tempfile

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE = pathlib.Path(__file__).resolve().parent


def project_version():
    return re.search(r"project\(Relay VERSION (\S+)", (SOURCE / "CMakeLists.txt").read_text())[1]


def pybind11_arguments():
    """Points CMake to the pybind11 that pip has provided. Without one, it finds the system's."""
    try:
        import pybind11
        return [f"-Dpybind11_DIR={pybind11.get_cmake_dir()}"]
    except ImportError:
        return []


def cmake(*arguments):
    if not shutil.which("cmake") or subprocess.run(["cmake", *arguments]).returncode != 0:
        sys.exit("CMake is missing or failed. docs/python.md lists the packages that Relay needs.")


class BuildWithCMake(build_ext):
    def build_extension(self, extension):
        package = pathlib.Path(self.get_ext_fullpath(extension.name)).resolve().parent
        # A compiler may take a gigabyte, and a login node is shared.
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL") or min(8, len(os.sched_getaffinity(0)))
        with tempfile.TemporaryDirectory() as folder:
            cmake("-S", SOURCE, "-B", folder, "-DCMAKE_BUILD_TYPE=Release",
                  "-DRELAY_BUILD_PYTHON=ON", "-DRELAY_BUILD_C=OFF",
                  f"-DPython_EXECUTABLE={sys.executable}", *pybind11_arguments(),
                  *shlex.split(os.environ.get("CMAKE_ARGS", "")))
            cmake("--build", folder, "--parallel", str(jobs),
                  "--target", "relay_python", "relay-launcher")
            cmake("--install", folder, "--component", "wheel", "--strip", "--prefix", package)


setup(
    version=project_version(),
    ext_modules=[Extension("relay._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
    # build/ belongs to scripts/build.
    options={"build": {"build_base": "build-pip"}},
)
