# Real launchers on a small site made of namespaces: Slurm, Open MPI and MPICH. It takes root.
find_package(PkgConfig REQUIRED)

set(programs $<TARGET_FILE:relay-bench> $<TARGET_FILE:relay-launcher> $<TARGET_FILE:relay-kmer>
             $<TARGET_FILE:launcher-puppet> $<TARGET_FILE:launcher-gated-phases>
             ${PROJECT_SOURCE_DIR}/examples/relay.sbatch)
# FindMPI finds only one, and the same library must work with both.
foreach(mpi ompi-c mpich)
  pkg_check_modules(site_${mpi} REQUIRED IMPORTED_TARGET ${mpi})
  add_executable(mpi-teams-${mpi} ${PROJECT_SOURCE_DIR}/examples/mpi_teams.cpp)
  target_compile_definitions(mpi-teams-${mpi} PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(mpi-teams-${mpi} PRIVATE Relay::relay PkgConfig::site_${mpi})
  list(APPEND programs $<TARGET_FILE:mpi-teams-${mpi}>)
endforeach()
if(RELAY_BUILD_C)
  add_executable(mpi-join-c ${PROJECT_SOURCE_DIR}/examples/mpi_join.c)
  target_link_libraries(mpi-join-c PRIVATE Relay::c PkgConfig::site_mpich)
  list(APPEND programs $<TARGET_FILE:mpi-join-c> $<TARGET_SONAME_FILE:relay_c>)
endif()
list(JOIN programs ":" programs)

foreach(name slurm slurm_losses mpi mpi_losses start_faults ipv6 names batch requeue)
  add_python_test(site.${name} ${name}_test.py LABELS site TIMEOUT 900 PROCESSORS 4
                  ENVIRONMENT SITE_PROGRAMS=${programs})
endforeach()
