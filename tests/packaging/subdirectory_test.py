"""add_subdirectory gives a project the libraries, and leaves the rest of that project alone."""

import os
import shlex
import shutil
import unittest

from programs import SOURCE
from user import BUILD, COMPILERS, PROGRAMS, User

PROGRAMS_ONLY = ["CLI11", "fmt", "nlohmann_json", "GTest", "Python", "Python3", "pybind11"]


class Subdirectory(unittest.TestCase):
    def check(self, language, compilers, expected_flags):
        user = User(self.addCleanup)
        build = user.build_consumer(
            "project", f"-DLANGUAGE={language}", f"-DRELAY_CHECKOUT={user.copy(SOURCE, 'relay')}",
            "-DBUILD_SHARED_LIBS=ON", "-DRELAY_WARNINGS_AS_ERRORS=ON",
            *(f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in PROGRAMS_ONLY), **compilers)
        launcher = shutil.copy(BUILD / "bin/relay", user.home / "launcher")
        for program in PROGRAMS[language]:
            user.check_consumer(launcher, build / program)
            self.assertEqual(self.flags_of(build, program, language), expected_flags)

        self.assertIn("CMAKE_BUILD_TYPE:STRING=\n", (build / "CMakeCache.txt").read_text())
        self.assertIn("Total Tests: 0", user.run("ctest", "--test-dir", build, "--show-only"))
        user.run("cmake", "--install", build, "--prefix", user.home / "prefix")
        for unwanted in [build / "relay/bin", build / "compile_commands.json", user.home / "prefix"]:
            self.assertFalse(unwanted.exists(), unwanted)

    @staticmethod
    def flags_of(build, program, language):
        """Compiler options and macros, as CMake wrote them down for make."""
        lines = (build / f"CMakeFiles/{program}.dir/flags.make").read_text().splitlines()
        return {flag for line in lines
                if line.startswith((f"{language}_FLAGS", f"{language}_DEFINES"))
                for flag in shlex.split(line.partition("=")[2])}

    def test_in_cpp(self):
        prefetch = {"-mprfchw"} if os.uname().machine == "x86_64" else set()
        self.check("CXX", COMPILERS[0], {"-std=gnu++20", *prefetch})

    def test_in_c(self):
        self.check("C", COMPILERS[1], set())


if __name__ == "__main__":
    unittest.main()
