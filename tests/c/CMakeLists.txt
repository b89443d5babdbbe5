# relay.h and convey.h, used from strict C99 by real processes.

set(CMAKE_C_STANDARD 99)
set(CMAKE_C_EXTENSIONS OFF)
add_compile_options(-Wpedantic -Wstrict-prototypes)
add_compile_definitions(_POSIX_C_SOURCE=200809L)

add_executable(relay-test relay_test.c harness.c)
target_link_libraries(relay-test PRIVATE Relay::c)
add_executable(convey-test convey_test.c harness.c)
target_link_libraries(convey-test PRIVATE Relay::convey)
add_executable(threads-test threads_test.c harness.c)
target_link_libraries(threads-test PRIVATE Relay::convey Threads::Threads)
add_executable(convey-victim convey_victim.c harness.c)
target_link_libraries(convey-victim PRIVATE Relay::convey)

function(add_c_test name)
  add_test(NAME c.${name} COMMAND ${ARGN})
  set_tests_properties(c.${name} PROPERTIES TIMEOUT 300 LABELS "c;sanitize" PROCESSORS 4)
endfunction()

function(add_c_script name script)
  add_python_test(c.${name} ${script} ARGS ${ARGN} TIMEOUT 300 LABELS c sanitize PROCESSORS 4)
endfunction()

# Runs each of the program's SCENARIOS on each of the SHAPES, given as PROCESSES:NODES.
function(add_c_scenarios program)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SHAPES;SCENARIOS")
  foreach(shape IN LISTS arg_SHAPES)
    string(REPLACE ":" ";" numbers ${shape})
    list(POP_FRONT numbers processes nodes)
    foreach(scenario IN LISTS arg_SCENARIOS)
      add_c_test(${program}.${scenario}/${processes}_on_${nodes} ${bin}/relay run -n ${processes}
        --emulate-nodes ${nodes} ${bin}/${program}-test ${scenario})
    endforeach()
  endforeach()
endfunction()

add_c_scenarios(relay SHAPES 1:1 6:3 SCENARIOS
  items_arrive_once_and_in_order
  sized_items_arrive_whole_though_some_are_put_back
  batches_are_lent_in_order
  collectives_agree_with_serial_answers
  an_item_put_back_holds_back_done
  a_quiet_ending_waits_for_what_deliveries_push
  misuse_is_an_error_code_and_changes_nothing)

add_c_scenarios(relay SHAPES 6:3 SCENARIOS
  options_are_obeyed_or_refused
  survivors_learn_who_was_killed_and_regroup
  recovery_redoes_a_phase_up_to_its_bound
  a_group_keeps_its_ranks
  an_abort_reaches_everyone
  a_broadcast_of_differing_sizes_is_misuse
  large_bounds_that_differ_are_misuse
  a_plain_conveyor_beside_elastic_ones_is_misuse
  assembly_sizes_that_differ_are_misuse
  a_large_push_after_coming_to_rest_is_misuse
  an_item_beyond_the_targets_bound_fails_the_epoch)

add_c_scenarios(convey SHAPES 1:1 6:3 SCENARIOS
  each_begin_chooses_an_item_size
  counts_that_are_mostly_one_arrive_unaltered
  inline_calls_and_the_librarys_can_be_mixed
  every_constructor_makes_a_conveyor_that_works
  elastic_items_arrive_whole_and_aligned
  each_state_allows_what_bale_allows
  a_lone_item_arrives_without_a_close
  begin_and_reset_wait_for_everyone)

add_c_scenarios(convey SHAPES 6:3 SCENARIOS
  the_default_bound_grows_for_large_items
  an_item_beyond_a_small_bound_is_misuse
  items_that_outgrow_only_one_conveyor_are_misuse)

add_c_scenarios(threads SHAPES 1:1 SCENARIOS
  an_inline_push_beside_another_is_misuse
  a_fixed_push_beside_another_is_misuse
  an_elastic_push_beside_another_is_misuse
  an_inline_pull_beside_another_is_misuse
  a_push_beside_the_copy_of_an_epull_is_misuse
  a_fixed_pull_beside_another_is_misuse)

add_executable(alone-test alone_test.c harness.c)
target_link_libraries(alone-test PRIVATE Relay::convey)
add_c_test(without_a_launcher ${bin}/alone-test)

add_c_script(convey.failure convey_failure_test.py)
# A sanitizer can't run under a limit on memory, so this lacks that label.
add_python_test(c.convey.memory convey_memory_test.py TIMEOUT 300 LABELS c PROCESSORS 2)
add_c_script(convey.small_packets convey_small_packets_test.py)

foreach(example c-histogram convey-gather)
  add_c_test(${example} ${bin}/relay run -n 6 --emulate-nodes 2 ${bin}/${example})
endforeach()

# A real OpenSHMEM program under its own launcher. Open MPI 4.1's shmem_finalize() crashes in any
# program unless the memory patcher is off.
find_program(OSHCC oshcc)
find_program(OSHRUN oshrun)
if(NOT OSHCC OR NOT OSHRUN)
  message(WARNING "convey.h will NOT be tested with OpenSHMEM: oshcc or oshrun is missing")
elseif(NOT RELAY_SANITIZE)
  set(sources ${CMAKE_CURRENT_SOURCE_DIR}/convey_shmem.c ${CMAKE_CURRENT_SOURCE_DIR}/harness.c)
  set(libraries $<TARGET_FILE_DIR:relay_convey>)
  add_custom_command(OUTPUT ${bin}/convey-shmem DEPENDS ${sources} relay_convey
    COMMAND ${OSHCC} -I${PROJECT_SOURCE_DIR}/include ${sources} -o ${bin}/convey-shmem
            -L${libraries} -lrelay-convey -lrelay -Wl,-rpath,${libraries})
  set(main_job ${PROJECT_SOURCE_DIR}/bench/convey/main_job.c)
  add_custom_command(OUTPUT ${bin}/convey-main-job DEPENDS ${main_job} relay_convey
    COMMAND ${OSHCC} -O3 -I${PROJECT_SOURCE_DIR}/include ${main_job} -o ${bin}/convey-main-job
            -L${libraries} -lrelay-convey -Wl,-rpath,${libraries})
  add_custom_target(convey-shmem-programs ALL DEPENDS ${bin}/convey-shmem ${bin}/convey-main-job)
  add_c_test(convey.under_oshrun ${OSHRUN} --allow-run-as-root --oversubscribe
    --mca memory ^patcher -n 4 ${bin}/convey-shmem)
  add_c_test(convey.main_job ${OSHRUN} --allow-run-as-root --oversubscribe
    --mca memory ^patcher -n 4 ${bin}/convey-main-job 300000 hot)
endif()

set(headers ${PROJECT_SOURCE_DIR}/include)
add_c_script(relay.exports exports_test.py $<TARGET_FILE:relay_c> ${headers}/relay.h relay_)
# Python can't load a library that was built with a sanitizer, so this lacks that label.
add_python_test(c.relay.unloading unloading_test.py ARGS $<TARGET_FILE:relay_c> TIMEOUT 300
                LABELS c PROCESSORS 2)
add_c_script(convey.exports exports_test.py $<TARGET_FILE:relay_convey> ${headers}/convey.h convey_)
