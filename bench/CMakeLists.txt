file(GLOB relay_bench_sources CONFIGURE_DEPENDS relay_bench/*.cpp)
add_executable(relay-bench ${relay_bench_sources})
target_include_directories(relay-bench PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(relay-bench PRIVATE relay_program)

file(GLOB updates_cost_sources CONFIGURE_DEPENDS updates_cost/*.cpp)
add_executable(relay-updates-cost ${updates_cost_sources})
target_include_directories(relay-updates-cost PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(relay-updates-cost PRIVATE relay_program)

add_executable(relay-fairness fairness/main.cpp)
target_include_directories(relay-fairness PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(relay-fairness PRIVATE relay_program)

add_subdirectory(yardsticks)
