# The examples that need only Relay. tests/site/ builds those that need MPI.
add_executable(histogram histogram.cpp)
target_link_libraries(histogram PRIVATE Relay::relay)

add_executable(updates-histogram updates_histogram.cpp)
target_link_libraries(updates-histogram PRIVATE Relay::relay)

add_executable(updates-gather updates_gather.cpp)
target_link_libraries(updates-gather PRIVATE Relay::relay)

foreach(example search components tips)
  add_executable(graph-${example} graphs/${example}.cpp)
  target_link_libraries(graph-${example} PRIVATE Relay::relay)
endforeach()

if(RELAY_BUILD_C)
  add_executable(c-histogram c_histogram.c)
  target_link_libraries(c-histogram PRIVATE Relay::c)

  add_executable(convey-gather convey_gather.c)
  target_link_libraries(convey-gather PRIVATE Relay::convey)
endif()

add_executable(assemble assembly/main.cpp)
target_link_libraries(assemble PRIVATE Relay::reads Relay::paths)
