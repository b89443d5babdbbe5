# Each *_fuzz.cpp is one fuzzer, and to CTest one short run of it.
if(NOT RELAY_SANITIZE MATCHES "fuzzer-no-link")
  message(FATAL_ERROR "The fuzzers need Clang, and fuzzer-no-link among RELAY_SANITIZE")
endif()

add_library(fuzz_harness OBJECT harness.cpp peers.cpp)
target_link_libraries(fuzz_harness PUBLIC relay_internals)
target_link_options(fuzz_harness PUBLIC -fsanitize=fuzzer)

file(GLOB fuzz_sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source IN LISTS fuzz_sources)
  get_filename_component(name ${source} NAME_WE)
  string(REGEX REPLACE "_fuzz$" "" name ${name})
  add_executable(fuzz-${name} ${source})
  target_link_libraries(fuzz-${name} PRIVATE fuzz_harness)

  set(corpus ${PROJECT_BINARY_DIR}/corpus/${name})
  file(MAKE_DIRECTORY ${corpus})
  set(arguments -max_total_time=20 -timeout=120 -verbosity=0
                -artifact_prefix=${PROJECT_BINARY_DIR}/${name}- ${corpus})
  add_test(NAME fuzz.${name} COMMAND fuzz-${name} -seed=1 ${arguments})
  add_test(NAME fuzz.fresh_${name} COMMAND fuzz-${name} ${arguments})
  set_tests_properties(fuzz.${name} PROPERTIES LABELS fuzz TIMEOUT 600 SKIP_RETURN_CODE 99)
  set_tests_properties(fuzz.fresh_${name} PROPERTIES LABELS campaign TIMEOUT 600 SKIP_RETURN_CODE 99)
endforeach()

# These two reach into the `relay` program.
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
set(tool ${PROJECT_SOURCE_DIR}/tools/relay)
target_sources(fuzz-status PRIVATE ${tool}/status/digest.cpp
  ${tool}/status/progress.cpp ${tool}/status/status_text.cpp)
target_sources(fuzz-report PRIVATE ${tool}/report/stats.cpp ${tool}/report/stalls.cpp
               ${tool}/report/charts.cpp ${tool}/report/traffic_map.cpp ${tool}/report/page.cpp
               ${tool}/report/records.cpp ${tool}/report/summary.cpp)
foreach(fuzzer fuzz-status fuzz-report)
  target_sources(${fuzzer} PRIVATE ${tool}/quantities.cpp)
  target_include_directories(${fuzzer} PRIVATE ${tool})
  target_link_libraries(${fuzzer} PRIVATE fmt::fmt-header-only nlohmann_json::nlohmann_json)
endforeach()
