# `relay status`, RELAY_STATS and `relay report` on real processes.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_executable(insight-subject subject.cpp)
target_link_libraries(insight-subject PRIVATE relay_program)

foreach(name status stats mpi)
  add_test(NAME insight.${name}
           COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py -v)
  set_tests_properties(insight.${name} PROPERTIES LABELS "insight;sanitize" TIMEOUT 900 ENVIRONMENT
    "PROGRAM_FOLDER=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/launcher")
endforeach()
set_tests_properties(insight.mpi PROPERTIES LABELS insight SKIP_RETURN_CODE 77)
