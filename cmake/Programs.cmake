# What every program is built with. The packages are header-only, so the programs can be copied to
# hosts that lack them.
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(relay_program INTERFACE)
target_link_libraries(relay_program INTERFACE Relay::relay relay_cli fmt::fmt-header-only
                                              nlohmann_json::nlohmann_json)
