cmake_minimum_required(VERSION 3.20)
project(Relay VERSION 0.1.0 LANGUAGES CXX
        DESCRIPTION "Billions of tiny updates between thousands of processes")

string(COMPARE EQUAL "${CMAKE_SOURCE_DIR}" "${PROJECT_SOURCE_DIR}" relay_is_top_level)
# No gain was measured for any of these options, and no journal entry covers their defaults:
# docs/installing.md lists them. The entries named below cover what they build.
# PROGRAMS, C and INSTALL are off only in a subdirectory, so that a project gets just the C++
# library. Turn them on there if it needs more.
option(RELAY_BUILD_PROGRAMS "Build the launcher, the benchmark and the other programs"
       ${relay_is_top_level})
option(RELAY_BUILD_C "Build the libraries behind relay.h and convey.h" ${relay_is_top_level})
# Off because users install it with pip. Turn it on to work on it. See journal/54-python.md.
option(RELAY_BUILD_PYTHON "Build the Python package; see docs/python.md" OFF)
option(RELAY_INSTALL "Have `cmake --install` install Relay" ${relay_is_top_level})
# Off because users don't need them. Turn it on to work on Relay.
option(RELAY_BUILD_TESTS "Build the tests" OFF)
# Off because they need those launchers. Turn it on where they are. See journal/51-survivors.md.
option(RELAY_BUILD_SITE_TESTS "With them, those that need Slurm, Open MPI and MPICH" OFF)
# Off because they need libFuzzer. Turn it on after a change to a parser. See
# journal/09-strangers-and-shortages.md.
option(RELAY_BUILD_FUZZERS "Build the fuzzers; see tests/fuzz/README.md" OFF)
# Off because it needs UCX's headers, and has never run on RDMA hardware. Turn it on to try such a
# fabric. See ConveyorOptions::fabric and journal/55-ucx.md.
option(RELAY_WITH_UCX "Add links over InfiniBand and RoCE; see docs/fabrics.md" OFF)
# Keeps warnings out; no reason for the default is recorded. Turn it on to work on Relay, as
# scripts/test does.
option(RELAY_WARNINGS_AS_ERRORS "Stop the build at a compiler warning" OFF)
# Finds memory errors and races; no reason for the default is recorded. Set it for tests, as
# scripts/test does.
set(RELAY_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

if(relay_is_top_level AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
if(relay_is_top_level)
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(cmake/CompilerFlags.cmake)

add_subdirectory(src)

if(RELAY_BUILD_C)
  enable_language(C)
  add_subdirectory(bindings)
endif()

if(RELAY_BUILD_PROGRAMS)
  include(cmake/Programs.cmake)
  add_subdirectory(tools/cli)
  add_subdirectory(tools/relay)
  add_subdirectory(libs)
  add_subdirectory(apps/kmer)
  add_subdirectory(tools/chaos)
  add_subdirectory(bench)
  add_subdirectory(examples)
endif()

if(RELAY_BUILD_PYTHON)
  add_subdirectory(python)
endif()

if(RELAY_INSTALL)
  include(cmake/Install.cmake)
  if(relay_is_top_level)
    include(cmake/Package.cmake)
  endif()
endif()

if(RELAY_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

if(RELAY_BUILD_FUZZERS)
  enable_testing()
  add_subdirectory(tests/fuzz)
endif()
