# What `relay plan` prints, and how it refuses. Each test sees only the variables that it names.
function(add_plan_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "FAILS" "PRINTS" "WITH;ARGS")
  add_test(NAME PlanCommand.${name}
           COMMAND env -i ${test_WITH} $<TARGET_FILE:relay-launcher> plan ${test_ARGS})
  set_tests_properties(PlanCommand.${name} PROPERTIES
                       LABELS unit TIMEOUT 60 WILL_FAIL ${test_FAILS})
  if(test_PRINTS)
    set_tests_properties(PlanCommand.${name} PROPERTIES PASS_REGULAR_EXPRESSION "${test_PRINTS}")
  endif()
endfunction()

set(main_job -n 4096 --nodes 256)

add_plan_test(PrintsTheFieldsThatScriptsRead ARGS ${main_job} --json
              PRINTS [["hops":3,"network_crossings":1,"max_neighbours":31,"max_bytes_per_process":]])
add_plan_test(ExplainsTheRouteThatWasAskedFor ARGS ${main_job} --route 5 100
              PRINTS "rank 6 on node 0, by shared memory.*rank 96 on node 6, by TCP.*rank 100 on")
add_plan_test(NamesTheFabricThatTheRouteWouldTake WITH RELAY_FABRIC=ucx ARGS ${main_job} --route 5 100
              PRINTS "by shared memory.*rank 96 on node 6, by UCX.*links between nodes: ")
add_plan_test(TakesTheBoundFromTheEnvironment WITH RELAY_MEMORY_BYTES=1000 ARGS ${main_job}
              PRINTS "1000 bytes is too small.*at least [0-9]+ bytes")
add_plan_test(PrefersTheFlagToTheEnvironment WITH RELAY_MEMORY_BYTES=1000
              ARGS ${main_job} --memory 4M --json PRINTS [["bound_bytes":4194304]])
add_plan_test(FailsIfTheBoundIsTooSmall ARGS ${main_job} --memory 1000 FAILS)
add_plan_test(RefusesMoreNodesThanProcesses ARGS -n 16 --nodes 256 PRINTS "--nodes is 256, but")
add_plan_test(RefusesARouteOutsideTheJob ARGS -n 16 --route 0 16 PRINTS "the ranks are 0 to 15")
# 16 x 80 million x 16 bytes, of which 255 in 256 leave the node, at 1.25 GB/s.
add_plan_test(EstimatesThePayloadsTimeOnALink ARGS ${main_job} --link-gbit 10
              PRINTS "16.3 s  the payload alone, at 10 Gbit/s")
add_plan_test(CountsUnder32MiBForAProcessOfAThousandFatNodes ARGS -n 128000 --nodes 1000
              PRINTS " ([12][0-9]|3[01])\\.[0-9]+ MiB  at the peak, with this conveyor")

if(NOT RELAY_SANITIZE)
  add_executable(plan-whole-process whole_process.cpp)
  target_link_libraries(plan-whole-process PRIVATE relay_internals)
  add_test(NAME plan.whole_process COMMAND env -i RELAY_LAUNCHER=none $<TARGET_FILE:plan-whole-process> 1000 128)
  set_tests_properties(plan.whole_process PROPERTIES LABELS cluster TIMEOUT 240)
endif()
