# What every program reads its command line with, and finds the outputs that it names.
add_library(relay_cli STATIC command_line.cpp output_path.cpp)
target_include_directories(relay_cli PUBLIC .)
target_link_libraries(relay_cli PUBLIC CLI11::CLI11 PRIVATE relay_internals)
