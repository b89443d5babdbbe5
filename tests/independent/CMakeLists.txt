# The independent audit; see README.md. Only a short run on emulated nodes is a test here.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_executable(audit-client client/main.cpp client/epoch.cpp client/phases.cpp)
target_link_libraries(audit-client PRIVATE relay_program)

add_test(NAME independent.smoke
  COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/audit.py --smoke
          --bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(independent.smoke PROPERTIES LABELS cluster PROCESSORS 4 TIMEOUT 300)
