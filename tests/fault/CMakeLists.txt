# Real faults on real processes, under the label `fault`: each scenario of relay-chaos, some random
# runs, and tests that the checker catches what is planted in a record.

add_executable(checker-tests checker_test.cpp commits_test.cpp pretend_job.cpp)
target_link_libraries(checker-tests PRIVATE chaos_checker GTest::gmock GTest::gtest_main)
gtest_discover_tests(checker-tests TEST_PREFIX fault. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS fault)

set(trial_sources run/trial.cpp run/cluster.cpp run/network.cpp run/processes.cpp
                  client/orders.cpp client/traffic.cpp)
list(TRANSFORM trial_sources PREPEND ${PROJECT_SOURCE_DIR}/tools/chaos/)
add_executable(trial-tests trial_test.cpp ${trial_sources})
target_link_libraries(trial-tests PRIVATE chaos_checker GTest::gtest_main)
target_link_options(trial-tests PRIVATE LINKER:--wrap=poll)
gtest_discover_tests(trial-tests TEST_PREFIX fault. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS fault TIMEOUT 600)

foreach(case Recover Resume Outside Interrupted Unprivileged)
  add_python_test(fault.${case} programs_test.py ARGS ${case} LABELS fault TIMEOUT 600 PROCESSORS 2)
endforeach()

# These replace the allocator, as the sanitizers do.
if(NOT RELAY_SANITIZE)
  add_executable(fault-own-work own_work.cpp)
  target_link_libraries(fault-own-work PRIVATE relay_program)
  add_python_test(fault.own_work own_work_test.py ARGS -v LABELS fault TIMEOUT 300 PROCESSORS 2)

  add_executable(fault-refusals refusals.cpp)
  target_link_libraries(fault-refusals PRIVATE relay_program ${CMAKE_DL_LIBS})
  add_python_test(fault.refusals refusals_test.py ARGS -v LABELS fault TIMEOUT 900 PROCESSORS 2)
endif()

# The program itself has the list of scenarios, so it is asked when ctest starts.
set(chaos ${bin}/relay-chaos)
configure_file(scenarios.cmake.in scenarios.cmake @ONLY)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
             ${CMAKE_CURRENT_BINARY_DIR}/scenarios.cmake)
