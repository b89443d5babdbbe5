add_executable(relay-launcher main.cpp estimate.cpp plan_command.cpp run_command.cpp launcher.cpp children.cpp
                              signals.cpp)
target_sources(relay-launcher PRIVATE
  status/status_command.cpp status/local_jobs.cpp status/survey.cpp status/digest.cpp
  status/status_text.cpp report/report_command.cpp report/stats.cpp report/stalls.cpp
  report/charts.cpp report/traffic_map.cpp report/page.cpp quantities.cpp)
target_include_directories(relay-launcher PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
set_source_files_properties(main.cpp PROPERTIES
                            COMPILE_DEFINITIONS RELAY_VERSION="${PROJECT_VERSION}")
set_target_properties(relay-launcher PROPERTIES OUTPUT_NAME relay)
target_link_libraries(relay-launcher PRIVATE relay_program relay_internals)
