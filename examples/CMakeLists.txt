add_executable(histogram histogram.cpp)
target_link_libraries(histogram PRIVATE Relay::relay)

add_executable(updates-histogram updates_histogram.cpp)
target_link_libraries(updates-histogram PRIVATE Relay::relay)

add_executable(updates-gather updates_gather.cpp)
target_link_libraries(updates-gather PRIVATE Relay::relay)
