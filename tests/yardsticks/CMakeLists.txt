find_package(Python3 REQUIRED COMPONENTS Interpreter)

set(groups RawTcp Compare)
if(RELAY_BUILD_MPI_YARDSTICKS)
  list(APPEND groups Mpi)
endif()
foreach(group IN LISTS groups)
  add_test(NAME yardsticks.${group}
           COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/yardsticks_test.py ${group})
  set_tests_properties(yardsticks.${group} PROPERTIES TIMEOUT 300 PROCESSORS 4 ENVIRONMENT
    "RELAY_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
endforeach()

add_test(NAME yardsticks.Scale
         COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/scale_test.py)
set_tests_properties(yardsticks.Scale PROPERTIES TIMEOUT 300 PROCESSORS 4 ENVIRONMENT
  "RELAY_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/cluster")
