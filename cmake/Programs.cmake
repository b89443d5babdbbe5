# What every program is built with. All of it is header-only, so the programs can be copied to
# hosts that lack these packages.
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(relay_program INTERFACE)
target_link_libraries(relay_program INTERFACE Relay::relay CLI11::CLI11 fmt::fmt-header-only
                                              nlohmann_json::nlohmann_json)
