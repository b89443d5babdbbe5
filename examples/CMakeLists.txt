add_executable(histogram histogram.cpp)
target_link_libraries(histogram PRIVATE Relay::relay)
