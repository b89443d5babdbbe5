add_executable(relay-launcher main.cpp plan_command.cpp run_command.cpp launcher.cpp children.cpp
                              signals.cpp)
set_target_properties(relay-launcher PROPERTIES OUTPUT_NAME relay)
target_link_libraries(relay-launcher PRIVATE relay_program relay_internals)
