# The records and the checker are a library, so that tests can plant faults in a record.
file(GLOB checker_sources CONFIGURE_DEPENDS ranks.cpp record/*.cpp check/*.cpp)
add_library(chaos_checker STATIC ${checker_sources})
target_include_directories(chaos_checker PUBLIC .)
target_link_libraries(chaos_checker PUBLIC relay_program relay_internals)

file(GLOB program_sources CONFIGURE_DEPENDS main.cpp client/*.cpp run/*.cpp)
add_executable(relay-chaos ${program_sources})
target_link_libraries(relay-chaos PRIVATE chaos_checker)
add_dependencies(relay-chaos relay-launcher)
