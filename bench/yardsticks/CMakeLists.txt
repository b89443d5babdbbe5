# Adds the comparison with MPI, and has no gain to measure. It is off because it needs MPI. Turn it
# on to compare. No journal entry; see README.md here.
option(RELAY_BUILD_MPI_YARDSTICKS "Build the yardsticks that need MPI" OFF)

add_bench_program(yardstick-tcp tcp)
# Of the internals it uses the socket wrappers, and the address that the launcher suggests.
target_link_libraries(yardstick-tcp PRIVATE relay_internals)

if(RELAY_BUILD_MPI_YARDSTICKS)
  set(MPI_CXX_SKIP_MPICXX ON)
  find_package(MPI REQUIRED COMPONENTS CXX)
  foreach(method alltoallv messages local)
    add_executable(yardstick-${method} mpi/${method}.cpp)
    target_include_directories(yardstick-${method} PRIVATE ..)
    # relay_program also gives them the compiler options that relay-bench gets.
    target_link_libraries(yardstick-${method} PRIVATE relay_program MPI::MPI_CXX)
  endforeach()

  find_package(absl QUIET)
  if(absl_FOUND)
    add_executable(yardstick-phase mpi/phase.cpp ../phase/report.cpp)
    target_include_directories(yardstick-phase PRIVATE ..)
    target_link_libraries(yardstick-phase PRIVATE relay_program MPI::MPI_CXX absl::flat_hash_map)
  else()
    message(STATUS "yardstick-phase is not built, since it needs abseil (libabsl-dev)")
  endif()
endif()
