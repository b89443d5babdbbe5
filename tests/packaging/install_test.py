"""An installed Relay works after it has been moved, with CMake and pkg-config, GCC and Clang."""

import itertools
import os
import re
import shlex
import subprocess
import unittest

from programs import SOURCE
from user import BUILD, COMPILERS, PROGRAMS, User

STRICT = ["-Wall", "-Wextra", "-Werror"]


class Installed(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.user = User(cls.addClassCleanup)
        cls.first_prefix = cls.user.home / "first-prefix"
        subprocess.run(["cmake", "--install", BUILD, "--prefix", cls.first_prefix], check=True,
                       stdout=subprocess.DEVNULL)
        cls.prefix = cls.user.take(cls.first_prefix.rename(cls.user.home / "moved"))
        cls.launcher = cls.prefix / "bin/relay"

    def pkg_config(self, *arguments):
        folder = next(self.prefix.rglob("pkgconfig"))
        return shlex.split(self.user.run("pkg-config", *arguments, PKG_CONFIG_PATH=str(folder)))

    def test_find_package(self):
        for language, compilers in itertools.product(PROGRAMS, COMPILERS):
            with self.subTest(language=language, **compilers):
                build = self.user.build_consumer(
                    f"{language}-{compilers['CC']}", f"-DLANGUAGE={language}",
                    f"-DCMAKE_PREFIX_PATH={self.prefix}", **compilers)
                for program in PROGRAMS[language]:
                    self.user.check_consumer(self.launcher, build / program)

    def test_pkg_config(self):
        project = self.user.copy(SOURCE / "tests/packaging/consumer", "by-hand")
        cases = [("relay", "CXX", "-std=c++20", "uses_relay_hpp.cpp"),
                 ("relay-c", "CC", "-std=c99", "uses_relay_h.c"),
                 ("relay-convey", "CC", "-std=c99", "uses_convey_h.c")]
        for (package, language, standard, source), compilers in itertools.product(cases, COMPILERS):
            with self.subTest(package=package, **compilers):
                self.user.run(compilers[language], standard, *STRICT, project / source,
                              "-o", project / "program",
                              *self.pkg_config("--cflags", "--libs", package))
                self.user.check_consumer(self.launcher, project / "program")

    def test_every_public_header_is_installed(self):
        def headers(root):
            return {path.relative_to(root) for path in (root / "include").rglob("*.h*")}

        self.assertEqual(headers(self.prefix), headers(SOURCE))

    def test_the_programs_are_installed_and_no_tests_or_examples(self):
        programs = sorted(os.listdir(self.prefix / "bin"))
        self.assertEqual(programs, ["relay", "relay-bench", "relay-chaos", "relay-kmer"])
        for program in programs:
            self.user.run(self.prefix / "bin" / program, "--help")
        self.user.run(self.launcher, "run", "-n", "2", self.prefix / "bin/relay-bench",
                      "--items", "1000")

    def test_a_build_with_tests_installs_no_transport_that_is_open_to_strangers(self):
        ended = self.user.attempt(self.launcher, "run", "-n", "2", "--emulate-nodes", "2",
                                  self.prefix / "bin/relay-bench", "--items", "1000",
                                  RELAY_FABRIC="ucx-tcp")
        self.assertNotEqual(ended.returncode, 0)
        self.assertRegex(ended.stderr, "could take this process over|-DRELAY_WITH_UCX=ON")

    def test_the_launcher_tells_its_version(self):
        [version] = self.pkg_config("--modversion", "relay")
        self.assertRegex(self.user.run(self.launcher, "--version"),
                         rf"\Arelay {re.escape(version)} \(protocol RELAY\d{{3}}\)\n\Z")

    def test_nothing_refers_to_where_it_was_built_or_installed(self):
        descriptions = [path.read_text() for pattern in ["*.cmake", "*.pc"]
                        for path in self.prefix.rglob(pattern)]
        descriptions += [self.user.run("readelf", "--dynamic", path)
                         for pattern in ["bin/*", "*.so"] for path in self.prefix.rglob(pattern)]
        for text, place in itertools.product(descriptions, [SOURCE, BUILD, self.first_prefix]):
            self.assertNotIn(f"{place}/", text)

    def test_find_package_refuses_another_version_and_a_missing_component(self):
        project = self.user.home / "demanding"
        self.user.run("mkdir", project)
        for demand, complaint in [("9.0 REQUIRED", "9.0"), ("REQUIRED fortran", "Relay::fortran")]:
            (project / "CMakeLists.txt").write_text(
                f"cmake_minimum_required(VERSION 3.20)\nproject(P C)\nfind_package(Relay {demand})\n")
            ended = self.user.attempt("cmake", "-S", project, "-B", project / "build",
                                      f"-DCMAKE_PREFIX_PATH={self.prefix}")
            self.assertNotEqual(ended.returncode, 0)
            self.assertIn(complaint, ended.stderr)


if __name__ == "__main__":
    unittest.main()
