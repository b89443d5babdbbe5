cmake_minimum_required(VERSION 3.20)
project(Relay VERSION 0.1.0 LANGUAGES CXX
        DESCRIPTION "Billions of tiny updates between thousands of processes")

string(COMPARE EQUAL "${CMAKE_SOURCE_DIR}" "${PROJECT_SOURCE_DIR}" relay_is_top_level)
option(RELAY_BUILD_PROGRAMS "Build the launcher, the benchmark and the other programs"
       ${relay_is_top_level})
option(RELAY_BUILD_C "Build the libraries behind relay.h and convey.h" ${relay_is_top_level})
option(RELAY_BUILD_PYTHON "Build the Python package; see docs/python.md" OFF)
option(RELAY_INSTALL "Have `cmake --install` install Relay" ${relay_is_top_level})
option(RELAY_BUILD_TESTS "Build the tests" OFF)
option(RELAY_BUILD_SITE_TESTS "With them, those that need Slurm, Open MPI and MPICH" OFF)
option(RELAY_BUILD_FUZZERS "Build the fuzzers; see tests/fuzz/README.md" OFF)
option(RELAY_WITH_UCX "Add links over InfiniBand and RoCE; see docs/fabrics.md" OFF)
option(RELAY_WARNINGS_AS_ERRORS "Stop the build at a compiler warning" OFF)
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
endif()

if(RELAY_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

if(RELAY_BUILD_FUZZERS)
  enable_testing()
  add_subdirectory(tests/fuzz)
endif()
