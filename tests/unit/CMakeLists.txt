# The folders mirror those of src/, and bench/ tries the workload of the benchmarks.
file(GLOB_RECURSE unit_sources CONFIGURE_DEPENDS *.cpp)
add_executable(unit-tests ${unit_sources})
target_include_directories(unit-tests PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(unit-tests PRIVATE relay_internals GTest::gmock GTest::gtest_main)
# For state/directory_test.cpp.
target_link_options(unit-tests PRIVATE LINKER:--wrap=lstat)
gtest_discover_tests(unit-tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit TIMEOUT 600)
