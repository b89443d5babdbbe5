# The example in examples/assembly/, and the two libraries under it, on real processes.
add_executable(print-slices print_slices.cpp)
target_link_libraries(print-slices PRIVATE Relay::reads)

add_executable(random-paths random_paths.cpp)
target_link_libraries(random-paths PRIVATE Relay::paths)

function(add_assembly_tests labels file)
  foreach(case IN LISTS ARGN)
    add_python_test(assembly.${file}.${case} ${file}_test.py ARGS ${case}
                    LABELS ${labels} TIMEOUT 600 PROCESSORS 4)
  endforeach()
endfunction()

add_assembly_tests("kmer;sanitize" libraries Slices Paths)
# A sanitizer needs descriptors of its own.
add_assembly_tests(kmer libraries FewDescriptors)

# The drill replaces operator new, as the sanitizers do.
if(NOT RELAY_SANITIZE)
  add_executable(assembly-drill drill.cpp)
  target_include_directories(assembly-drill PRIVATE ${PROJECT_SOURCE_DIR}/examples)
  target_link_libraries(assembly-drill PRIVATE Relay::reads Relay::paths)
  add_executable(assembly-model model.cpp)
  add_assembly_tests(kmer assembly Shapes Kills RealReads)

  add_executable(paths-memory paths_memory.cpp)
  target_link_libraries(paths-memory PRIVATE Relay::paths)
  add_assembly_tests(kmer libraries Sizes)

  add_executable(refused-reader refused_reader.cpp)
  target_link_libraries(refused-reader PRIVATE Relay::reads relay_libs_internals relay_internals refuser)
  add_assembly_tests(kmer refusals Reads)
endif()
