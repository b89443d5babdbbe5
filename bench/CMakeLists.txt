# Builds a program from all the sources of one folder.
function(add_bench_program name folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/bench)
  target_link_libraries(${name} PRIVATE relay_program)
endfunction()

add_bench_program(relay-phase phase)
add_bench_program(relay-bench relay_bench)
add_bench_program(relay-updates-cost updates_cost)
add_bench_program(relay-containers containers)
add_bench_program(relay-fairness fairness)
add_bench_program(relay-mixes mixes)

add_executable(records-in-cpp EXCLUDE_FROM_ALL python/records.cpp)
target_link_libraries(records-in-cpp PRIVATE Relay::relay)

add_subdirectory(yardsticks)
